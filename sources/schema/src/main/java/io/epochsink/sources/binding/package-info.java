/** Decides, once for each pair of source schema and table schema, which column takes each field. */
package io.epochsink.sources.binding;

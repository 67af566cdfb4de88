/** The schemas of source records: their parsers, their registry, and the columns that they define. */
package io.epochsink.sources.schema;

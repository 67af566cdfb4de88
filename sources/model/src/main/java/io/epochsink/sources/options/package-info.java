/** Parses and validates the {@code source} section of a job file. Depends on no source's client library. */
package io.epochsink.sources.options;

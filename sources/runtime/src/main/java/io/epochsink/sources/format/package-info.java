/** Decodes Avro, Protobuf and mapped JSON records into columns. See journal/record-formats.md. */
package io.epochsink.sources.format;

/** The keys of each slice's recent rows, in memory and in key files. It performs no I/O. See journal/deduplication.md. */
package io.epochsink.writer.deduplication;

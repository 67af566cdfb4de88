/** An application that embeds the writer library. docs/writer-library.md shows how to run it. */
package io.epochsink.examples;

/** The interface between the {@code writer} command and a source, and the parts that sources share. */
package io.epochsink.sources.spi;

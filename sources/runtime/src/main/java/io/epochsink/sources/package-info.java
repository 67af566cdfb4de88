/** The {@code writer} command, which hosts writers and feeds them from the source that each job names. */
package io.epochsink.sources;

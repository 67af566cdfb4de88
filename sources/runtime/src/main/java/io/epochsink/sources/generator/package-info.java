/** Appends the events of {@link io.epochsink.sources.events.EventModel} when they are due. */
package io.epochsink.sources.generator;

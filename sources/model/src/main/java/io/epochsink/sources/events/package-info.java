/** The generator's events as pure functions of the job spec, so that a checker can regenerate every record. */
package io.epochsink.sources.events;

/** Which writers have a session, which are members of a round, and which slices each owns. */
package io.epochsink.coordinator.job.membership;

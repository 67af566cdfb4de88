/** The parts of a benchmark as separate commands, for runs across machines. */
package io.epochsink.harness.part;

/** Runs a scenario and reports on it. */
package io.epochsink.harness.bench;

/** The scenario format. */
package io.epochsink.harness.scenario;

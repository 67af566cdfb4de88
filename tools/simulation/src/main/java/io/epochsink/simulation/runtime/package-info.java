/** Simulated time, processes and networking. */
package io.epochsink.simulation.runtime;

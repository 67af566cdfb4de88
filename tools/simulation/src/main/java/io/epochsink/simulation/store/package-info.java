/** The simulated catalog and object store, behind the coordinator's warehouse port. */
package io.epochsink.simulation.store;

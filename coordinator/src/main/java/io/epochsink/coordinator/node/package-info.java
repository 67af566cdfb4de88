/** One node's state machines: its job coordinators, its table committers and its writers' streams, without I/O. */
package io.epochsink.coordinator.node;

/**
 * The coordinator process: it connects the state machines to Raft, the warehouse, gRPC and HTTP. {@link
 * io.epochsink.coordinator.server.CoordinatorServer} shows how the parts fit together.
 */
package io.epochsink.coordinator.server;

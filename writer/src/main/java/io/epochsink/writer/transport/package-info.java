/** Carries the session protocol over gRPC. */
package io.epochsink.writer.transport;

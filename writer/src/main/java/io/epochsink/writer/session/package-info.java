/**
 * The writer's side of the session protocol, as state machines without I/O on one event loop.
 *
 * <p>{@link io.epochsink.writer.session.SessionHost} holds a process's connections. For each job a router follows the
 * job's owner. For each writer a {@link io.epochsink.writer.session.WriterSession} joins rounds, and for each round a
 * staging group of those writers cuts, stages and reports epochs.
 */
package io.epochsink.writer.session;

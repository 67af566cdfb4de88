/**
 * A writer's local log: a bounded FIFO of the records that are not saved yet.
 *
 * <p>Each entry states a fact about the source: "from offset A to offset B, this slice has exactly this record", or
 * none. A fact does not depend on epochs, rounds or owners, so the log is never rewritten and any part of it may be
 * lost. A replay follows each slice from its resume offset, takes the entries that continue it without a gap, and skips
 * all others. What the replay does not reach is read from the source again.
 */
package io.epochsink.writer.log;

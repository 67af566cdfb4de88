/**
 * Spreads rewrite tasks over worker processes. A coordinator node runs a {@link io.epochsink.compaction.TaskDispatcher}
 * behind a {@link io.epochsink.compaction.CompactionService}; the {@code compactor} command runs a worker.
 */
package io.epochsink.compaction;

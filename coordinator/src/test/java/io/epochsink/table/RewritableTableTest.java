package io.epochsink.table;

import io.epochsink.compaction.rewrite.LocalRewriteExecutor;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.RewriteExecutor;

/** A simulated table whose warehouse runs rewrite tasks in this process. */
abstract class RewritableTableTest extends SimulatedTableTest {
    @Override
    RewriteExecutor createExecutor(ObjectStorage storage) {
        return new LocalRewriteExecutor(storage);
    }
}

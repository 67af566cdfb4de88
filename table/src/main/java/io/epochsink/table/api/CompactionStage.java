package io.epochsink.table.api;

import com.google.common.collect.ImmutableList;
import io.epochsink.table.v1.RewriteTaskOrBuilder;

/** The stages of compaction. A manifest's name holds a level, which gives its stage, so that planning reads no manifest. */
public enum CompactionStage {
    /** An epoch's manifest, or another client's. */
    NEW(0),

    /** Staged files that were concatenated, and are not yet sorted or dictionary-encoded. */
    MERGED(1),

    /** Files below the final size. Version 0.1 also wrote the levels between this one's and the next. */
    OPEN(2),

    /** Final files that are to be sorted together, so that their key ranges are disjoint. */
    KEY_RANGE_PENDING(98),

    /** Files that a task has left for a task of their own. */
    PENDING(99),

    /** Files of the final size, and other clients' files. Each merge of such manifests adds 1 to the level. */
    FINAL(100);

    /** The level of the final files whose partition may get further files for the key-range pass. */
    public static final int KEY_RANGE_WAITING_LEVEL = 999;

    /** The key-range pass has finished with final files from this level on. */
    public static final int KEY_RANGE_FINISHED_LEVEL = 1_000;

    private static final ImmutableList<CompactionStage> LAST_FIRST =
            ImmutableList.copyOf(values()).reverse();

    private final int level;

    CompactionStage(int level) {
        this.level = level;
    }

    /** Returns the lowest level of this stage. */
    public int getLevel() {
        return level;
    }

    public static CompactionStage ofLevel(int level) {
        return LAST_FIRST.stream()
                .filter(stage -> level >= stage.level)
                .findFirst()
                .orElse(NEW);
    }

    /** Returns whether {@code task} concatenates staged files. Such tasks are short, and have their own threads and memory. */
    public static boolean isMerge(RewriteTaskOrBuilder task) {
        return task.getLevel() == MERGED.level;
    }
}

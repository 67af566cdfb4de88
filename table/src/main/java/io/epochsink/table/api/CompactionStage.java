package io.epochsink.table.api;

import com.google.common.collect.ImmutableList;
import io.epochsink.table.v1.RewriteTaskOrBuilder;

/** The stages of compaction. A manifest's name holds a level, which gives its stage, so that planning reads no manifest. */
public enum CompactionStage {
    /** An epoch's manifest, or another client's. */
    NEW(0),

    /** Staged files that were concatenated, and are not yet sorted or dictionary-encoded. */
    MERGED(1),

    /** Files below the final size. Version 0.1 also wrote the levels between this one's and that of {@link #PENDING}. */
    OPEN(2),

    /** Files that a task has left for a task of their own. */
    PENDING(99),

    /** Files of the final size, and other clients' files. Each merge of such manifests adds 1 to the level. */
    FINAL(100);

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

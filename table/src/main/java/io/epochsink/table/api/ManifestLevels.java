package io.epochsink.table.api;

/** The stages of compaction. A manifest's level is part of its name, so that planning reads no manifest. */
public final class ManifestLevels {
    /** An epoch's manifest, or another client's. */
    public static final int NEW = 0;

    /** Staged files that were concatenated, and are not yet sorted or dictionary-encoded. */
    public static final int MERGED = 1;

    /** Files below the final size. Version 0.1 wrote the levels between this one and {@link #PENDING}, which count as open. */
    public static final int OPEN = 2;

    /** Files that a task has left for a task of their own. */
    public static final int PENDING = 99;

    /** Files of the final size, and other clients' files. Each merge of such manifests adds 1. */
    public static final int FINAL = 100;

    private ManifestLevels() {}
}

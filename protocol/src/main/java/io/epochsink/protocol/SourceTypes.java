package io.epochsink.protocol;

import io.epochsink.protocol.v1.SourceSpec;

/** What writers and coordinators both derive from the type of a source. */
public final class SourceTypes {
    private SourceTypes() {}

    /** Returns whether epochsink itself reads {@code source}, and so samples its end offsets regularly. */
    public static boolean isBuiltIn(SourceSpec source) {
        return !source.getType().isEmpty() && !source.getType().equals("application");
    }
}

package io.epochsink.writer.record;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Collects the result of {@link RecordDecoder#getUnmatchedKeys}, within a bounded size. */
public final class UnmatchedKeys {
    private static final int MAX_KEY_COUNT = 64;
    private static final int MAX_KEY_LENGTH = 256;

    private final Set<String> names = new HashSet<>();
    private boolean isUnknown;

    public void addKey(String name) {
        isUnknown |= name.length() > MAX_KEY_LENGTH;
        if (!isUnknown && names.add(name)) {
            isUnknown = names.size() > MAX_KEY_COUNT;
        }
    }

    /** Records that a new column of any name could change a row. */
    public void markUnknown() {
        isUnknown = true;
    }

    public boolean isEmpty() {
        return !isUnknown && names.isEmpty();
    }

    public Optional<Set<String>> getKeys() {
        return isUnknown ? Optional.empty() : Optional.of(Set.copyOf(names));
    }
}

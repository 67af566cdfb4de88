package io.epochsink.harness.cluster;

import java.util.Arrays;
import java.util.Locale;

/** What a process of a cluster does, in the order of stopping. */
public enum Role {
    WRITER,
    COMPACTOR,
    COORDINATOR,
    TABLE_SIM,
    MINIO;

    /** Returns the name in cluster.json and in reports. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    static Role parseLabel(String label) {
        return Arrays.stream(values())
                .filter(role -> role.getLabel().equals(label))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("Unknown process role '" + label + "'"));
    }
}

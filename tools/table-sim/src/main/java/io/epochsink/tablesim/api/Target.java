package io.epochsink.tablesim.api;

import org.jspecify.annotations.Nullable;

/** A class of requests: one operation, or a group of operations. */
public enum Target {
    ALL(null),
    CATALOG(ALL),
    COMMIT(CATALOG),
    TABLE_LOAD(CATALOG),
    /** Configuration, namespaces, and creating, listing, renaming and dropping tables. */
    CATALOG_OTHER(CATALOG),
    STORAGE(ALL),
    /** PutObject and the steps of a multipart upload. */
    PUT(STORAGE),
    GET(STORAGE),
    HEAD(STORAGE),
    DELETE(STORAGE),
    LIST(STORAGE);

    private final @Nullable Target group;

    Target(@Nullable Target group) {
        this.group = group;
    }

    public boolean includes(Target other) {
        return other == this || (other.group != null && includes(other.group));
    }
}

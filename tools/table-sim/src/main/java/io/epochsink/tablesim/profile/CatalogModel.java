package io.epochsink.tablesim.profile;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** How a service differs from the reference catalog. Each method may change its JSON argument, block, or throw {@link Refusal}. */
interface CatalogModel {
    /** An error response in Iceberg's format. */
    final class Refusal extends RuntimeException {
        private static final long serialVersionUID = 1L;

        final int status;
        final String type;

        Refusal(int status, String type, String message) {
            super(message, null, false, false);
            this.status = status;
            this.type = type;
        }
    }

    /** Returns what follows {@code /v1/} in the path of every request but that for the configuration. */
    String getPathPrefix();

    /** Returns whether a load has an ETag, and can be conditional. */
    boolean hasEntityTags();

    default void editConfig(ObjectNode response) {}

    default void editNamespaceCreation(ObjectNode request) {}

    default void editTableCreation(ObjectNode request) {}

    default void checkCommit(ObjectNode request, String tableLocation) {}

    default void editLoadedTable(ObjectNode response, boolean requestsCredentials) {}
}

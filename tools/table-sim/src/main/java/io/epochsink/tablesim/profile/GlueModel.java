package io.epochsink.tablesim.profile;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** The Iceberg REST endpoint of AWS Glue, with tables in a general purpose bucket. It is assumed to send no ETag. */
final class GlueModel implements CatalogModel {
    private static final String ERROR_TYPE = "InvalidInputException";

    @Override
    public String getPathPrefix() {
        return "catalogs/123456789012";
    }

    @Override
    public boolean hasEntityTags() {
        return false;
    }

    @Override
    public void editNamespaceCreation(ObjectNode request) {
        if (request.path("namespace").size() != 1) {
            throw new Refusal(400, ERROR_TYPE, "A namespace must have one level");
        }
    }

    @Override
    public void editTableCreation(ObjectNode request) {
        if (request.path("stage-create").asBoolean()) {
            throw new Refusal(400, ERROR_TYPE, "stage-create is not supported");
        }
        if (!request.hasNonNull("location")) {
            throw new Refusal(400, ERROR_TYPE, "The location of a new table must not be null");
        }
    }
}

package io.epochsink.tablesim.profile;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.tablesim.catalog.CatalogHandler;
import java.util.UUID;
import java.util.regex.Pattern;

/** Lakekeeper, with a warehouse that has STS and soft deletion. */
record LakekeeperModel(CredentialVendor vendor) implements CatalogModel {
    private static final String DELETE_AFTER_COMMIT = "write.metadata.delete-after-commit.enabled";
    private static final Pattern REFUSED_PROPERTY = Pattern.compile(
            "write\\.((data|object-storage|folder-storage)\\.path.*"
                    + "|metadata(?!\\.(metrics\\..*|previous-versions-max|delete-after-commit\\.enabled|compression-codec)$).*)");

    @Override
    public String getPathPrefix() {
        return "0195a0a0-0000-7000-8000-000000000001";
    }

    @Override
    public boolean hasEntityTags() {
        return true;
    }

    @Override
    public void editConfig(ObjectNode response) {
        response.withObjectProperty("defaults").put("s3.delete-enabled", "false");
    }

    /** The service deletes old metadata files by default. The reference catalog needs the property for that. */
    @Override
    public void editTableCreation(ObjectNode request) {
        ObjectNode properties = request.withObjectProperty("properties");
        checkProperties(properties);
        if (!properties.has(DELETE_AFTER_COMMIT)) {
            properties.put(DELETE_AFTER_COMMIT, "true");
        }
        if (!request.hasNonNull("location")) {
            request.put("location", CatalogHandler.WAREHOUSE_LOCATION + "/" + UUID.randomUUID());
        }
    }

    @Override
    public void checkCommit(ObjectNode request, String tableLocation) {
        for (JsonNode update : request.path("updates")) {
            checkProperties(update.path("updates"));
            JsonNode manifestList = update.at("/snapshot/manifest-list");
            if (manifestList.isTextual() && !manifestList.asText().startsWith(tableLocation + "/")) {
                throw new Refusal(400, "BadRequestException", "The manifest list is not below " + tableLocation);
            }
        }
    }

    /** The configuration repeats the key, but not its expiry. */
    @Override
    public void editLoadedTable(ObjectNode response, boolean requestsCredentials) {
        ObjectNode config = vendor.addEndpoint(response);
        if (requestsCredentials) {
            config.setAll(vendor.addCredential(response).deepCopy().remove(CredentialVendor.EXPIRY_PROPERTIES));
        }
    }

    private static void checkProperties(JsonNode properties) {
        properties.fieldNames().forEachRemaining(name -> {
            if (REFUSED_PROPERTY.matcher(name).matches()) {
                throw new Refusal(409, "FailedToSetProperties", "The property " + name + " is not supported");
            }
        });
    }
}

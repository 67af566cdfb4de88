package io.epochsink.tablesim.profile;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** Apache Polaris with an S3-compatible store. */
record PolarisModel(CredentialVendor vendor) implements CatalogModel {
    @Override
    public String getPathPrefix() {
        return "lake";
    }

    @Override
    public boolean hasEntityTags() {
        return true;
    }

    /** The key and its expiry are both in the configuration and in the list of credentials. */
    @Override
    public void editLoadedTable(ObjectNode response, boolean requestsCredentials) {
        ObjectNode config = vendor.addEndpoint(response);
        if (requestsCredentials) {
            config.setAll(vendor.addCredential(response));
        }
    }
}

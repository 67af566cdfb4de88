package io.epochsink.storage.credentials;

import java.time.Duration;
import java.util.List;

/** Where a process gets the credentials of a table: the catalog, or a coordinator. */
@FunctionalInterface
public interface CredentialSource {
    /** Makes a process use its own credentials for every table. */
    CredentialSource NONE = (table, refusedAccessKeyId) -> new TableCredentials(List.of(), Duration.ofDays(1));

    /**
     * Blocks, and throws if there is no answer.
     *
     * @param refusedAccessKeyId a credential that the store has refused; empty if there is none
     */
    TableCredentials fetchCredentials(String table, String refusedAccessKeyId);
}

package io.epochsink.table;

import com.google.common.base.Throwables;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StorageErrors;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.metadata.TableLocations;
import java.io.UncheckedIOException;
import org.apache.iceberg.TableMetadata;

/** Refuses a new job whose table has no usable directory for the ledger, and says how to give it one. */
final class LedgerLocationCheck {
    private LedgerLocationCheck() {}

    /** Blocks. Throws {@link InvalidJobException} for a refusal. */
    static void checkLocation(CatalogClient catalog, ObjectStorage tableStorage, TableMetadata table) {
        String ledger;
        try {
            ledger = TableLocations.readFrom(table).ledger();
        } catch (IllegalArgumentException e) {
            throw new InvalidJobException(String.valueOf(e.getMessage()));
        } catch (InvalidJobException e) {
            throw new InvalidJobException(e.getMessage() + describeValue(catalog));
        }
        if (!catalog.usesVendedCredentials()) {
            return;
        }
        try {
            var unused = tableStorage.listObjects(ledger + "/").hasNext();
        } catch (UncheckedIOException e) {
            if (StorageErrors.isAccessDenied(e) || lacksOwnCredentials(e)) {
                throw new InvalidJobException(
                        "Vended credentials do not cover the ledger, and this node's own give no access to it (%s); correct those, or set the table property %s%s"
                                .formatted(
                                        e.getMessage(), TableLocations.LEDGER_PATH_PROPERTY, describeValue(catalog)));
            }
            throw e;
        }
    }

    /** The AWS SDK has no exception class for the failure of its whole credential chain. */
    private static boolean lacksOwnCredentials(Throwable error) {
        return String.valueOf(Throwables.getRootCause(error).getMessage()).startsWith("Unable to load credentials");
    }

    private static String describeValue(CatalogClient catalog) {
        return catalog.findLedgerRoot()
                .map(root -> " to " + root)
                .orElse(". A new table gets it from the catalog property epochsink.state.location");
    }
}

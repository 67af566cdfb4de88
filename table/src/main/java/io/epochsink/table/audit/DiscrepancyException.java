package io.epochsink.table.audit;

import com.google.common.base.Throwables;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.metadata.DamagedFileException;
import java.util.Optional;
import org.apache.iceberg.exceptions.NotFoundException;

/** The table and the ledger disagree, or one of them breaks a promise. The message names where. */
final class DiscrepancyException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    DiscrepancyException(String message) {
        super(message);
    }

    /** Returns the damage that {@code failure} shows; nothing if the catalog or the storage was only unreachable. */
    static Optional<String> findDiscrepancy(Throwable failure) {
        return Throwables.getCausalChain(failure).stream()
                .filter(cause -> cause instanceof DiscrepancyException
                        || cause instanceof DamagedFileException
                        || cause instanceof InvalidJobException
                        || cause instanceof NotFoundException)
                .findFirst()
                .map(cause -> String.valueOf(cause.getMessage()));
    }
}

package io.epochsink.table.audit;

/** The table and the ledger disagree, or one of them breaks a promise. The message names where. */
final class DiscrepancyException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    DiscrepancyException(String message) {
        super(message);
    }
}

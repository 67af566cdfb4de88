package io.epochsink.table.catalog;

/** A failed catalog call. The message names the catalog and the cause, and holds no credential. */
public final class CatalogException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final int httpStatus;

    CatalogException(String message, int httpStatus) {
        super(message);
        this.httpStatus = httpStatus;
    }

    /** Returns the status of the response, or its equivalent for a catalog without HTTP; 0 if there is none. */
    public int getHttpStatus() {
        return httpStatus;
    }
}

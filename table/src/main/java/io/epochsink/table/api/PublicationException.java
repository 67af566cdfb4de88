package io.epochsink.table.api;

import java.util.function.Supplier;

/** A request for a dead-letter table could not be built from the objects of one job. One without that job may succeed. */
public final class PublicationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String job;

    private PublicationException(String job, RuntimeException cause) {
        super(cause.getMessage(), cause);
        this.job = job;
    }

    /** Returns the result of {@code step}, and attributes its exception to {@code job}. */
    public static <T> T callForJob(String job, Supplier<T> step) {
        try {
            return step.get();
        } catch (RuntimeException e) {
            throw new PublicationException(job, e);
        }
    }

    public String getJob() {
        return job;
    }
}

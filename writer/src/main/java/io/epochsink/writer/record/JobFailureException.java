package io.epochsink.writer.record;

/** No record of the job can be staged correctly until an operator acts. The message becomes the job's failure. */
public final class JobFailureException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public JobFailureException(String message) {
        super(message);
    }
}

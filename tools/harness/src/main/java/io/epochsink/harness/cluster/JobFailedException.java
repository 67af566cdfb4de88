package io.epochsink.harness.cluster;

/** A job has stopped with a failure, in a cluster whose processes run. */
public final class JobFailedException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    JobFailedException(String job, String failure) {
        super("Job " + job + " has failed: " + failure);
    }
}

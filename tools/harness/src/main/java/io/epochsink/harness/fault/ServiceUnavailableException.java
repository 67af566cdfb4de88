package io.epochsink.harness.fault;

/** A fault cannot begin, because another fault keeps the simulator from answering. */
final class ServiceUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ServiceUnavailableException(RuntimeException cause) {
        super("the simulator does not answer: " + cause.getMessage(), cause);
    }
}

package io.epochsink.simulation.runtime;

/** Stands for a programming error in the product. Unlike any other unexpected exception, it is not a violation. */
public final class InjectedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public InjectedException() {
        super("injected exception");
    }
}

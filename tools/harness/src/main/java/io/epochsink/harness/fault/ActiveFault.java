package io.epochsink.harness.fault;

/**
 * A fault that has begun.
 *
 * @param detail its parameters, for people
 * @param undo ends it
 */
record ActiveFault(String detail, Runnable undo) {
    /** Returns a fault that is over as soon as it has begun. */
    static ActiveFault createInstant(String detail) {
        return new ActiveFault(detail, () -> {});
    }
}

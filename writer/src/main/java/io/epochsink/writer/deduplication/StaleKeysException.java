package io.epochsink.writer.deduplication;

import java.util.concurrent.CancellationException;

/** A staging lacks the keys of a slice, because they are not loaded or a later staging has taken them. It can start again. */
public final class StaleKeysException extends CancellationException {
    private static final long serialVersionUID = 1L;

    StaleKeysException() {
        super("The staging lacks the deduplication keys of a slice");
    }
}

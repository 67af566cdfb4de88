package io.epochsink.writer;

/**
 * A slice writer was revoked before its records were known to be saved. The slice's next owner reads those that are not
 * saved from the source, so they must not be acknowledged upstream.
 */
public final class SliceRevokedException extends Exception {
    private static final long serialVersionUID = 1L;

    SliceRevokedException(int slice, long savedOffset) {
        super("The writer of slice " + slice + " was revoked at saved offset " + savedOffset);
    }
}

package io.epochsink.monitoring;

import com.google.common.base.Throwables;
import io.epochsink.runtime.Futures;
import io.epochsink.runtime.Secrets;
import java.nio.file.FileSystemException;

/** Exceptions as one line for an operator, without secrets. */
public final class ErrorMessages {
    private ErrorMessages() {}

    /** Returns the error's message, followed by that of its root cause if that adds anything. */
    public static String describeError(Throwable failure) {
        Throwable error = Futures.unwrapError(failure);
        String message = getMessage(error);
        String rootMessage = getMessage(Throwables.getRootCause(error));
        // An IllegalArgumentException is written for the user, and is complete.
        if (!(error instanceof IllegalArgumentException) && !message.contains(rootMessage)) {
            message += ": " + rootMessage;
        }
        return Secrets.redactText(message).strip().replaceAll("\\s*\\R\\s*", " ");
    }

    private static String getMessage(Throwable error) {
        String message = error.getMessage();
        // The message of a FileSystemException is often only a path.
        return message == null || error instanceof FileSystemException ? error.toString() : message;
    }
}

package io.epochsink.tablesim.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Serves requests. It is called on an I/O thread, so it must hand slow work to another thread. */
public interface Handler {
    CompletableFuture<Response> handle(Request request);

    /** Returns the exception that made a future fail. */
    static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}

package io.epochsink.table.commit;

import io.epochsink.table.api.CommitRequest;
import java.util.function.IntConsumer;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/** A request whose metadata files are stored. Its requirements hold for at most one commit. */
public final class PinnedRequest implements CommitRequest {

    private final UpdateTableRequest body;
    private final IntConsumer onRefusal;

    PinnedRequest(UpdateTableRequest body, IntConsumer onRefusal) {

        this.body = body;
        this.onRefusal = onRefusal;
    }

    UpdateTableRequest getBody() {
        return body;
    }

    /** The catalog answered with an error that may mean that it does not support a request of this form. */
    void markRefused(int httpStatus) {
        onRefusal.accept(httpStatus);
    }
}

package io.epochsink.writer.session;

import io.epochsink.protocol.v1.CoordinatorBatch;
import io.epochsink.protocol.v1.WriterBatch;

/** Opens ordered streams to coordinator nodes. No method blocks or throws. */
public interface Transport {
    /** Starts to connect. The listener is called on the event loop, in a later task. */
    Stream openStream(String address, Listener listener);

    /** One stream. */
    interface Stream {
        /** Sends a batch after the earlier ones, unless the stream has ended. */
        void send(WriterBatch batch);

        /** Ends the stream after the batches that were sent. */
        void finish();

        /** Ends the stream at once. */
        void abort();
    }

    /** The events of one stream. */
    interface Listener {
        void onBatch(CoordinatorBatch batch);

        /** The stream has ended, or could not be opened. */
        void onClosed(String reason);
    }
}

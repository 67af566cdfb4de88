package io.epochsink.simulation.store;

import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.PublicationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One machine's calls to the catalog and the storage. They overtake each other, and time out in a partition. */
record StoreConnection(Scheduler scheduler, Network network, String machine) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    <T> CompletableFuture<T> callStore(Supplier<T> operation) {
        return exchangeMessages(reply -> reply.accept(operation.get()));
    }

    CompletableFuture<Void> runInStore(Runnable operation) {
        return callStore(() -> {
                    operation.run();
                    return true;
                })
                .thenAccept(ignored -> {});
    }

    <T> CompletableFuture<T> exchangeMessages(Consumer<Consumer<T>> server) {
        CompletableFuture<T> result = new CompletableFuture<>();
        network.openChannel(machine, Network.STORE).send(() -> {
            Network.Channel replies = network.openChannel(Network.STORE, machine);
            try {
                server.accept(value -> replies.send(() -> result.complete(value)));
            } catch (InvalidJobException | UncheckedIOException failure) {
                replies.send(() -> result.completeExceptionally(failure));
            } catch (PublicationException failure) {
                if (!(failure.getCause() instanceof InvalidJobException
                        || failure.getCause() instanceof UncheckedIOException)) {
                    throw failure;
                }
                replies.send(() -> result.completeExceptionally(failure));
            }
        });
        scheduler.schedule(CALL_TIMEOUT, () -> {
            if (!result.isDone()) {
                result.completeExceptionally(new IOException("simulated timeout"));
            }
        });
        return result;
    }
}

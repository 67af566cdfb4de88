package io.epochsink.storage.credentials;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CredentialCacheTest {
    private static final String TABLE = "db.events";

    private final Queue<Runnable> fetches = new ArrayDeque<>();
    private final List<String> refusedKeys = new ArrayList<>();
    private long nowNanos;
    private boolean isSourceDown;
    private final CredentialCache cache = new CredentialCache(this::issueKey, fetches::add, () -> nowNanos);

    @BeforeEach
    void fetchFirstKey() {
        CompletableFuture<String> first = requestKey("");
        CompletableFuture<String> second = requestKey("");
        assertThat(fetches).hasSize(1);
        fetches.remove().run();
        assertThat(List.of(first.join(), second.join())).containsOnly("key-1");
    }

    @Test
    void renewsInTheBackgroundAfterHalfOfTheLifetime() {
        advanceSeconds(49);
        assertThat(cache.getCredentials(TABLE, "").join().lifetime()).isEqualTo(Duration.ofSeconds(51));
        assertThat(fetches).isEmpty();
        advanceSeconds(1);
        assertThat(requestKey("")).isCompletedWithValue("key-1");
        fetches.remove().run();
        assertThat(requestKey("")).isCompletedWithValue("key-2");
    }

    @Test
    void outageOfTheSourceMattersOnlyAfterTheExpiry() {
        isSourceDown = true;
        advanceSeconds(99);
        assertThat(requestKey("")).isCompletedWithValue("key-1");
        fetches.remove().run();
        assertThat(requestKey("")).isCompletedWithValue("key-1");
        assertThat(fetches).isEmpty();

        advanceSeconds(1);
        CompletableFuture<String> failed = requestKey("");
        fetches.remove().run();
        assertThat(failed).isCompletedExceptionally();

        isSourceDown = false;
        advanceSeconds(1);
        CompletableFuture<String> recovered = requestKey("");
        fetches.remove().run();
        assertThat(recovered).isCompletedWithValue("key-2");
    }

    @Test
    void refusedKeyIsReplacedAtMostOncePerSecond() {
        assertThat(requestKey("key-1")).isCompletedWithValue("key-1");
        advanceSeconds(1);
        CompletableFuture<String> replacement = requestKey("key-1");
        fetches.remove().run();
        assertThat(replacement).isCompletedWithValue("key-2");
        assertThat(refusedKeys).containsExactly("", "key-1");

        advanceSeconds(1);
        assertThat(requestKey("key-1")).isCompletedWithValue("key-2");
        assertThat(fetches).isEmpty();
    }

    private TableCredentials issueKey(String table, String refusedAccessKeyId) {
        if (isSourceDown) {
            throw new IllegalStateException("The source of " + table + " is down");
        }
        refusedKeys.add(refusedAccessKeyId);
        return new TableCredentials(
                List.of(new VendedCredential("s3://bucket/", "key-" + refusedKeys.size(), "secret", "")),
                Duration.ofSeconds(100));
    }

    private CompletableFuture<String> requestKey(String refusedAccessKeyId) {
        return cache.getCredentials(TABLE, refusedAccessKeyId)
                .thenApply(vended -> vended.credentials().get(0).accessKeyId());
    }

    private void advanceSeconds(long seconds) {
        nowNanos += Duration.ofSeconds(seconds).toNanos();
    }
}

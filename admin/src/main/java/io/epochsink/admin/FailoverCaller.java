package io.epochsink.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.AdminGrpc;
import io.epochsink.protocol.v1.AdminGrpc.AdminBlockingStub;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;

/** Repeats an idempotent call on the seed addresses in turn, until one node answers it. Thread-safe. */
final class FailoverCaller implements AutoCloseable {
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(500);

    private final List<String> addresses;
    private final TransportSecurity security;
    private final Consumer<String> onRetry;
    private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final AtomicInteger preferredIndex = new AtomicInteger();

    FailoverCaller(List<String> addresses, TransportSecurity security, Consumer<String> onRetry) {
        checkArgument(!addresses.isEmpty(), "at least one coordinator address is required");
        addresses.forEach(security::checkAddress);
        this.addresses = List.copyOf(addresses);
        this.security = security;
        this.onRetry = onRetry;
    }

    /**
     * Returns the first answer within {@code timeout}. The time for one attempt starts at {@code attemptTimeout} and
     * doubles after each pass over the addresses, so a paused node costs little and a slow cluster still answers.
     */
    <T> T call(Duration timeout, Duration attemptTimeout, Function<AdminBlockingStub, T> method) {
        // A JVM's first stub loads over 1,000 classes, which on a saturated machine would use up most of the timeout.
        createStub(addresses.get(preferredIndex.get()), timeout);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Map<String, String> failures = new LinkedHashMap<>();
        Duration retryDelay = MIN_RETRY_DELAY;
        String reportedFailures = "";
        while (true) {
            int firstIndex = preferredIndex.get();
            int handshakeFailureCount = 0;
            for (int offset = 0; offset < addresses.size(); offset++) {
                Duration remaining = Duration.ofNanos(deadlineNanos - System.nanoTime());
                if (remaining.isNegative()) {
                    throw new AdminException(
                            Status.Code.UNAVAILABLE,
                            "no coordinator completed the request within %d ms: %s"
                                    .formatted(timeout.toMillis(), formatFailures(failures)));
                }
                int index = (firstIndex + offset) % addresses.size();
                String address = addresses.get(index);
                try {
                    T result = method.apply(createStub(address, Comparators.min(remaining, attemptTimeout)));
                    preferredIndex.set(index);
                    return result;
                } catch (StatusRuntimeException error) {
                    recordFailure(address, error.getStatus(), failures);
                    handshakeFailureCount += isHandshakeFailure(error.getStatus()) ? 1 : 0;
                }
            }
            if (handshakeFailureCount == addresses.size()) {
                throw new AdminException(
                        Status.Code.UNAUTHENTICATED, "TLS handshake failed: " + formatFailures(failures));
            }
            if (!formatFailures(failures).equals(reportedFailures)) {
                reportedFailures = formatFailures(failures);
                onRetry.accept(reportedFailures);
            }
            attemptTimeout = Comparators.min(timeout, attemptTimeout.multipliedBy(2));
            Uninterruptibles.sleepUninterruptibly(retryDelay);
            retryDelay = Comparators.min(MAX_RETRY_DELAY, retryDelay.multipliedBy(2));
        }
    }

    int getAddressCount() {
        return addresses.size();
    }

    /** Starts the next call at the address after the one that answered last. */
    void preferNextAddress() {
        preferredIndex.updateAndGet(index -> (index + 1) % addresses.size());
    }

    @Override
    public void close() {
        channels.values().forEach(ManagedChannel::shutdownNow);
    }

    @CanIgnoreReturnValue
    private AdminBlockingStub createStub(String address, Duration timeout) {
        ManagedChannel channel = channels.computeIfAbsent(address, security::openChannel);
        channel.resetConnectBackoff();
        return AdminGrpc.newBlockingStub(channel).withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Keeps the most informative failure of {@code address}, or throws if the node has refused the call. */
    private void recordFailure(String address, Status status, Map<String, String> failures) {
        switch (status.getCode()) {
            case DEADLINE_EXCEEDED -> failures.putIfAbsent(address, "no answer");
            case UNAVAILABLE, CANCELLED, UNKNOWN -> failures.put(address, describeFailure(status));
            default -> throw new AdminException(status.getCode(), describeFailure(status));
        }
    }

    /** States each cause once, after the addresses that had it. */
    private static String formatFailures(Map<String, String> failures) {
        Map<String, List<String>> addressesByCause = new LinkedHashMap<>();
        failures.forEach((address, cause) -> addressesByCause
                .computeIfAbsent(cause, key -> new ArrayList<>())
                .add(address));
        return addressesByCause.entrySet().stream()
                .map(entry -> String.join(", ", entry.getValue()) + ": " + entry.getKey())
                .collect(Collectors.joining("; "));
    }

    private String describeFailure(Status status) {
        Throwable cause = status.getCause();
        String description = String.valueOf(
                cause == null
                        ? status.getDescription()
                        : Throwables.getRootCause(cause).getMessage());
        if (description.startsWith("not an SSL/TLS record") || description.contains("WRONG_VERSION_NUMBER")) {
            return "the node does not use TLS";
        }
        if (security.getCredentials().isEmpty() && description.startsWith("Network closed")) {
            return "the node closed the connection (if it uses TLS, pass --tls-directory)";
        }
        return description;
    }

    private static boolean isHandshakeFailure(Status status) {
        Throwable cause = status.getCause();
        return cause != null && Throwables.getCausalChain(cause).stream().anyMatch(SSLException.class::isInstance);
    }
}

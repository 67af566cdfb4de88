package io.epochsink.coordinator.node;

import io.epochsink.protocol.Limits;
import io.epochsink.protocol.Releases;
import io.epochsink.protocol.v1.Hello;
import java.util.regex.Pattern;

/** Distinguishes the Java writer library from other implementations of the writer protocol. */
final class WriterLibraries {
    private static final Pattern HOST_AND_PID = Pattern.compile("[^:]*:\\d+");

    private static final Pattern RELEASE = Pattern.compile("[\\w.+-]{1,40}");

    private WriterLibraries() {}

    static String getRelease(Hello hello, boolean isJavaLibrary) {
        String release = hello.getRelease().isEmpty() ? Releases.EARLIEST : hello.getRelease();
        return isJavaLibrary && RELEASE.matcher(release).matches() ? release : "unknown";
    }

    /** Releases up to 0.4.0 set no {@code Hello.library}. They all use gRPC for Java, and the description HOST:PID. */
    static boolean isJavaLibrary(Hello hello, String userAgent) {
        return hello.getLibrary().isEmpty()
                ? userAgent.startsWith("grpc-java-netty/")
                        && HOST_AND_PID.matcher(hello.getDescription()).matches()
                : hello.getLibrary().equals(Limits.JAVA_LIBRARY);
    }
}

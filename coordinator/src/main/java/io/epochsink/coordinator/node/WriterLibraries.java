package io.epochsink.coordinator.node;

import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.Hello;
import java.util.regex.Pattern;

/** Distinguishes the Java writer library from other implementations of the writer protocol. */
final class WriterLibraries {
    private static final Pattern HOST_AND_PID = Pattern.compile("[^:]*:\\d+");

    private WriterLibraries() {}

    /** Releases up to 0.4.0 set no {@code Hello.library}. They all use gRPC for Java, and the description HOST:PID. */
    static boolean isJavaLibrary(Hello hello, String userAgent) {
        return hello.getLibrary().isEmpty()
                ? userAgent.startsWith("grpc-java-netty/")
                        && HOST_AND_PID.matcher(hello.getDescription()).matches()
                : hello.getLibrary().equals(Limits.JAVA_LIBRARY);
    }
}

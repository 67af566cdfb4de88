package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/**
 * Shows that the checks can fail. Each case removes one safety mechanism from a compiled copy of the production sources,
 * and expects a violation from the simulation or a failure of a test. The resources {@code *-mutations.yaml} list them.
 */
class SafetyMechanismTest {
    private static final Path ROOT = Path.of("../..");
    private static final List<String> MODULES = List.of("coordinator", "table", "writer");
    private static final long MAX_SEED_COUNT = Long.getLong("epochsink.max-mutation-seeds", 5_000);

    /** The test queue runs this class as several tasks, each with a part of the mutations. */
    private static final int SHARD_COUNT = Integer.getInteger("epochsink.shard-count", 1);

    private static final int SHARD_INDEX = Integer.getInteger("epochsink.shard-index", 0);

    private static URLClassLoader loader;

    static List<Mutation> listMutations() {
        return Stream.of("protocol", "maintenance", "writer", "completeness", "table")
                .flatMap(area -> Mutation.readMutations(area + "-mutations.yaml").stream())
                .toList();
    }

    /** Mutations with the same test share a shard, which then runs that test only once without a mutation. */
    static List<Mutation> listShardMutations() {
        return listMutations().stream()
                .filter(mutation -> Math.floorMod(
                                Objects.requireNonNullElse(mutation.test(), mutation.mechanism())
                                        .hashCode(),
                                SHARD_COUNT)
                        == SHARD_INDEX)
                .toList();
    }

    @BeforeAll
    static void compileMutatedSources(@TempDir Path directory) throws IOException {
        String classPath = System.getProperty("java.class.path");
        List<String> arguments = Lists.newArrayList("-proc:none", "-cp", classPath, "-d", directory.toString());
        List<URL> urls = Lists.newArrayList(directory.toUri().toURL());
        for (String entry : Splitter.on(File.pathSeparator).split(classPath)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        List<Path> sourceFiles = new ArrayList<>();
        for (String module : MODULES) {
            urls.add(ROOT.resolve(module + "/target/test-classes").toUri().toURL());
            try (Stream<Path> files = Files.walk(ROOT.resolve(module + "/src/main/java"))) {
                files.forEach(sourceFiles::add);
            }
        }
        for (var mutations : Multimaps.index(listMutations(), mutation -> findSourceFile(sourceFiles, mutation.file()))
                .asMap()
                .entrySet()) {
            String source = Files.readString(mutations.getKey());
            for (Mutation mutation : mutations.getValue()) {
                source = mutation.insertSwitch(source);
            }
            arguments.add(Files.writeString(directory.resolve(mutations.getKey().getFileName()), source)
                    .toString());
        }
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .isZero();
        loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }

    @AfterAll
    static void closeLoader() throws IOException {
        loader.close();
    }

    /** Otherwise a test that cannot run here would count as catching its mutations. */
    @Test
    void testsPassWithEveryMechanism() throws ReflectiveOperationException {
        for (String test : listShardMutations().stream()
                .map(Mutation::test)
                .filter(Objects::nonNull)
                .distinct()
                .toList()) {
            assertThat(runInLoader(test)).as(test).isEmpty();
        }
    }

    @ParameterizedTest
    @MethodSource("listShardMutations")
    void checkFailsWithoutMechanism(Mutation mutation) throws ReflectiveOperationException {
        Pattern violation = Pattern.compile(Objects.requireNonNullElse(mutation.violation(), ""));
        System.setProperty(Mutation.ACTIVE_PROPERTY, mutation.mechanism());
        try {
            Optional<?> failure = mutation.test() != null
                    ? runInLoader(mutation.test())
                    : (Optional<?>) loader.loadClass(Simulation.class.getName())
                            .getMethod("findViolation", long.class, long.class, Pattern.class)
                            .invoke(null, mutation.firstSeed(), MAX_SEED_COUNT, violation);

            System.out.println(mutation + ": "
                    + failure.flatMap(text -> text.toString().lines().findFirst())
                            .orElse("not caught"));
            assertThat(failure).as(mutation.mechanism()).isPresent();
            assertThat(failure.orElseThrow().toString())
                    .as(mutation.mechanism())
                    .containsPattern(violation);
        } finally {
            System.clearProperty(Mutation.ACTIVE_PROPERTY);
        }
    }

    private static Path findSourceFile(List<Path> sourceFiles, String name) {
        List<Path> matches = sourceFiles.stream()
                .filter(file -> file.endsWith(name + ".java"))
                .toList();
        assertThat(matches).as("source files named %s", name).hasSize(1);
        return matches.get(0);
    }

    private static Optional<?> runInLoader(String test) throws ReflectiveOperationException {
        ClassLoader previous = Thread.currentThread().getContextClassLoader();
        Thread.currentThread().setContextClassLoader(loader);
        try {
            return (Optional<?>) loader.loadClass(TestRunner.class.getName())
                    .getMethod("findFailure", String.class)
                    .invoke(null, "io.epochsink." + test);
        } finally {
            Thread.currentThread().setContextClassLoader(previous);
        }
    }

    /** Runs tests in the class loader that has the mutated classes. */
    public static final class TestRunner {
        private TestRunner() {}

        public static Optional<String> findFailure(String test) {
            SummaryGeneratingListener listener = new SummaryGeneratingListener();
            LauncherFactory.create()
                    .execute(
                            LauncherDiscoveryRequestBuilder.request()
                                    .selectors(
                                            test.contains("#")
                                                    ? DiscoverySelectors.selectMethod(test)
                                                    : DiscoverySelectors.selectClass(test))
                                    .build(),
                            listener);
            return listener.getSummary().getFailures().stream()
                    .findFirst()
                    .map(failure -> failure.getTestIdentifier().getDisplayName() + ": " + failure.getException());
        }
    }
}

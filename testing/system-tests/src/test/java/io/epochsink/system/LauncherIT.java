package io.epochsink.system;

import static io.epochsink.harness.cluster.Processes.createLauncherCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The script bin/epochsink. */
class LauncherIT {
    private static final Path LAUNCHER = Path.of(createLauncherCommand().get(0));

    private static final Path SERVER_HOME =
            LAUNCHER.resolve("../../../server/epochsink").normalize();

    private record Result(int exitCode, String output) {}

    @TempDir
    Path directory;

    @Test
    void runsThroughASymbolicLinkAndKeepsSpacesInArguments() throws Exception {
        Path link = Files.createSymbolicLink(directory.resolve("linked launcher"), LAUNCHER);
        Files.writeString(directory.resolve("my job.yaml"), """
                name: parcels
                table: test.events
                writers: 1
                source: {type: generator, events_per_second: 1}
                """);

        Result result = runLauncher(link, Map.of(), "job", "validate", "my job.yaml");

        assertThat(result.exitCode()).as(result.output()).isZero();
    }

    @Test
    void exitsWithTwoForInvalidArgumentsAndWithOneForAFailure() throws Exception {
        assertThat(runLauncher(LAUNCHER, Map.of(), "writer", "--unknown").exitCode())
                .isEqualTo(2);

        Result failure = runLauncher(LAUNCHER, Map.of(), "job", "validate", "missing.yaml");

        assertThat(failure.exitCode()).isEqualTo(1);
        assertThat(failure.output()).contains("missing.yaml").hasLineCount(1);
    }

    @Test
    void printsNoPasswordOfAnInvalidPostgresUri() throws Exception {
        Path properties = Files.writeString(directory.resolve("catalog.properties"), """
                uri=jdbc:postgresql://127.0.0.1:1?user=iceberg&password=hunter%2222
                warehouse=s3://warehouse
                """);
        for (String format : List.of("text", "json")) {
            Result result = runLauncher(
                    LAUNCHER,
                    Map.of(
                            "EPOCHSINK_LOG_FORMAT",
                            format,
                            "EPOCHSINK_LOG_LEVEL",
                            "debug",
                            "AWS_EC2_METADATA_DISABLED",
                            "true"),
                    "audit",
                    "test.events",
                    "--catalog-properties=" + properties);

            assertThat(result.output())
                    .contains("JDBC URL must contain", "password=***")
                    .doesNotContain("hunter");
        }
    }

    @Test
    void javaOptionsOverrideTheLaunchersFlags() throws Exception {
        Result result = runLauncher(
                LAUNCHER, Map.of("EPOCHSINK_JAVA_OPTS", "-Xmx256m -XX:+PrintCommandLineFlags"), "--version");

        assertThat(result.output()).contains("-XX:MaxHeapSize=" + (256 << 20));
    }

    @Test
    void refusesAMissingJdkAndAnOldOne() throws Exception {
        Map<String, String> environment = Map.of("JAVA_HOME", directory.toString());
        Result missing = runLauncher(LAUNCHER, environment, "--version");
        Files.createFile(
                Files.createDirectory(directory.resolve("bin")).resolve("java"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Files.writeString(directory.resolve("release"), "JAVA_VERSION=\"11.0.2\"\n");
        Result old = runLauncher(LAUNCHER, environment, "--version");

        assertThat(missing.output()).contains("no java found");
        assertThat(old.output()).contains("older than JDK 17");
        assertThat(List.of(missing, old)).extracting(Result::exitCode).containsOnly(1);
    }

    @Test
    void serverPackageHasEveryCommandButTheTestTools() throws Exception {
        Path launcher = SERVER_HOME.resolve("bin/epochsink");

        assertThat(runLauncher(launcher, Map.of(), "--help").output())
                .contains("coordinator", "writer", "compactor", "audit", "job replay-dead-letters")
                .doesNotContain("demo", "table-sim", "simulate");
        assertThat(runLauncher(launcher, Map.of(), "demo"))
                .isEqualTo(new Result(
                        2, "epochsink: the server package lacks the test tool 'demo'; use the full package\n"));
        assertThat(SERVER_HOME.resolve("lib").toFile().list())
                .noneMatch(name -> name.matches(".*(harness|simulation|table-sim|kafka-broker|kafka_2|scala).*"));
    }

    /** Tests use the full package, so the other class paths must not have another version of any library. */
    @Test
    void eachClassPathIsASubsetOfTheNext() throws Exception {
        assertThat(readClassPath("writer")).isSubsetOf(readClassPath("server")).noneMatch(jar -> jar.contains("ratis"));
        assertThat(readClassPath("server")).isSubsetOf(readClassPath("all"));
    }

    /** The launcher lets the JVM start without an archive that it rejects, which then only shows as a slow start. */
    @ParameterizedTest
    @ValueSource(strings = {"coordinator", "writer"})
    void classDataArchiveOfTheClassPathIsAccepted(String command) throws Exception {
        Files.write(directory.resolve("classes"), List.of("io/epochsink/cli/Main", "org/slf4j/Logger"));
        String archiveOption = "-XX:SharedArchiveFile=test.jsa ";

        Result dump = runLauncher(
                LAUNCHER,
                Map.of("EPOCHSINK_JAVA_OPTS", archiveOption + "-Xshare:dump -XX:SharedClassListFile=classes"),
                command);
        Result start =
                runLauncher(LAUNCHER, Map.of("EPOCHSINK_JAVA_OPTS", archiveOption + "-Xshare:on"), command, "--help");

        assertThat(dump.exitCode()).as(dump.output()).isZero();
        assertThat(start.exitCode()).as(start.output()).isZero();
    }

    @Test
    void extensionJarIsOnEveryClassPath() throws Exception {
        Path home = directory.resolve("home");
        assertThat(new ProcessBuilder("cp", "-a", SERVER_HOME.toString(), home.toString())
                        .start()
                        .waitFor())
                .isZero();
        Path jar = home.resolve("lib/ext/my plugin.jar");
        new JarOutputStream(Files.newOutputStream(jar), new Manifest()).close();

        for (String command : List.of("writer", "coordinator", "compactor", "audit")) {
            Result result = runLauncher(
                    home.resolve("bin/epochsink"),
                    Map.of("EPOCHSINK_JAVA_OPTS", "-XshowSettings:properties"),
                    command,
                    "--help");
            assertThat(result.output()).contains(jar.toString(), "Usage: epochsink " + command);
        }
    }

    private static List<String> readClassPath(String name) throws IOException {
        return List.of(Files.readString(
                        LAUNCHER.resolve("../../lib/" + name + ".classpath").normalize())
                .split(":"));
    }

    private Result runLauncher(Path launcher, Map<String, String> environment, String... arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(launcher.toString()));
        command.addAll(List.of(arguments));
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
        // The JVM prints a line for each of these variables.
        builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        builder.environment().put("EPOCHSINK_CDS", "off");
        builder.environment().putAll(environment);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Result(process.waitFor(), output);
    }
}

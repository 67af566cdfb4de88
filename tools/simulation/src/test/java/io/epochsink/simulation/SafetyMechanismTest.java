package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shows that the simulation's checks can fail. Each case removes one safety mechanism from a copy of a production
 * source file, compiles the copy, and runs the simulation with it.
 */
class SafetyMechanismTest {
    private static final Path COORDINATOR = Path.of("../../coordinator/src/main/java/io/epochsink/coordinator");
    private static final long MAX_SEED_COUNT = 20_000;

    record Mutation(String mechanism, String file, String original, String replacement, String expectedViolation) {
        @Override
        public String toString() {
            return mechanism;
        }
    }

    static Stream<Mutation> listMutations() {
        return Stream.of(
                new Mutation(
                        "PREPARED is conditional on the round",
                        "state/JobTransitions.java",
                        "require(Jobs.isInRound(job, round, RoundStatus.ROUND_STATUS_ASSIGNED), \"The round has ended\");",
                        "",
                        "P6|No progress|saved under schema"),
                new Mutation(
                        "PREPARED follows its predecessor",
                        "state/JobTransitions.java",
                        "epoch.getCheckpoint().getEpoch() == previous.getEpoch() + 1",
                        "true || epoch.getCheckpoint().getEpoch() == previous.getEpoch() + 1",
                        "P4|P6|P7"),
                new Mutation(
                        "alignment waits for prepared epochs",
                        "job/Alignment.java",
                        "decision == null && job.getPreparedCount() == 0",
                        "decision == null",
                        "P6"),
                new Mutation(
                        "alignment in a new term waits for a read of the table",
                        "job/Alignment.java",
                        "&& Jobs.isVerified(job)",
                        "",
                        "P6"),
                new Mutation(
                        "Align waits for the recorded assignment",
                        "job/Alignment.java",
                        "            return new Stay();\n        }\n        return new Run(",
                        "        }\n        return new Run(",
                        "P8|Exception"),
                new Mutation(
                        "Saved waits for COMMITTED",
                        "job/EpochPipeline.java",
                        "Checkpoint committed = context.job.getCommitted();",
                        "Checkpoint committed = Jobs.getLastPrepared(context.job);",
                        "P1"),
                new Mutation(
                        "Saved compares the digest",
                        "job/EpochPipeline.java",
                        "noneMatch(epoch -> epoch.endsAt(committed))",
                        "noneMatch(epoch -> epoch.number == committed.getEpoch())",
                        "P1|P2"),
                new Mutation(
                        "a round id names its owner's process",
                        "job/JobCoordinator.java",
                        ".setIncarnation(job.getOwner().getIncarnation())",
                        "",
                        "P1|P2|P6"),
                new Mutation(
                        "the window bounds unsaved epochs",
                        "job/EpochPipeline.java",
                        "unsavedEpochs.size() >= getWindow()",
                        "false",
                        "P7"),
                new Mutation(
                        "an epoch needs a report from every member",
                        "job/PendingEpoch.java",
                        "reportCount == memberCount",
                        "reportCount >= Math.max(1, memberCount - 1)",
                        "P5"),
                new Mutation(
                        "a repeated report is ignored",
                        "job/RunningRound.java",
                        "if (report.getEpoch() > 0 && report.getEpoch() <= group.getReportedEpoch()) {",
                        "if (report.getEpoch() <= group.getReportedEpoch()) {"
                                + " if (pipeline.findIncompleteEpoch() != null) {"
                                + " pipeline.findIncompleteEpoch().addReports(group, List.of(report)); }",
                        "P2|P5"),
                new Mutation(
                        "the watermark decides which epochs are sent",
                        "table/Comparison.java",
                        "prepared.subList(index + 1, prepared.size())",
                        "prepared",
                        "P4"),
                new Mutation(
                        "the watermark is compared by digest",
                        "table/Comparison.java",
                        "if (watermark.matches(checkpoint)) {",
                        "if (watermark.epoch() == checkpoint.getEpoch()) {",
                        "P1|P2"),
                new Mutation(
                        "a rollback stops the job",
                        "table/Comparison.java",
                        "found.isPresent() && found.get().isRolledBack()",
                        "false",
                        "P4|No progress"),
                new Mutation(
                        "a schema change discards prepared epochs",
                        "table/JobReconciler.java",
                        "if (invalidatesStagedEpochs(layout)) {",
                        "if (false) {",
                        "saved under schema"),
                new Mutation(
                        "a new job adopts the watermark",
                        "table/Adoption.java",
                        ".setCheckpoint(checkpoint)",
                        "",
                        "P6|No progress"),
                new Mutation(
                        "an epoch with a missing file is discarded",
                        "table/TableCommitter.java",
                        ".discardPreparedEpochs(missing.location());",
                        ".hashCode();",
                        "No progress|time does not advance"));
    }

    @ParameterizedTest
    @MethodSource("listMutations")
    void simulationFailsWithoutMechanism(Mutation mutation, @TempDir Path directory) throws Exception {
        Path file = COORDINATOR.resolve(mutation.file());
        String source = Files.readString(file);
        assertThat(source).containsOnlyOnce(mutation.original());
        Path mutatedFile = Files.writeString(
                directory.resolve(file.getFileName()), source.replace(mutation.original(), mutation.replacement()));
        String classPath = System.getProperty("java.class.path");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-cp",
                                classPath,
                                "-d",
                                directory.toString(),
                                mutatedFile.toString()))
                .isZero();

        try (URLClassLoader loader = createLoader(directory, classPath)) {
            Optional<?> violation = (Optional<?>) loader.loadClass(Simulation.class.getName())
                    .getMethod("findViolation", long.class)
                    .invoke(null, MAX_SEED_COUNT);

            assertThat(violation.map(String::valueOf).orElse("no violation"))
                    .containsPattern(mutation.expectedViolation());
        }
    }

    private static URLClassLoader createLoader(Path firstDirectory, String classPath) throws Exception {
        List<URL> urls = new ArrayList<>(List.of(firstDirectory.toUri().toURL()));
        for (String entry : classPath.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }
}

package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.epochsink.coordinator.job.membership.Member;
import io.epochsink.coordinator.job.membership.MemberGroup;
import io.epochsink.coordinator.job.membership.RegisteredWriter;
import io.epochsink.protocol.v1.FileBudget;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Report;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The two writers of a {@link TestJob}, as one group. */
class MemberGroupTest {
    private final TestJob job = new TestJob();
    private final JobState state = job.getJob();
    private final MemberGroup group = new MemberGroup(
            job.first,
            List.of(
                    new Member(new RegisteredWriter("a", job.first), 0, List.of(0, 2), state),
                    new Member(new RegisteredWriter("b", job.first), 1, List.of(1, 3), state)),
            true,
            state,
            0);

    @Test
    void validReportIsSplitIntoOneForEachWriter() {
        Report report = createReport().build();

        assertThat(group.findValidationError(report, FileBudget.getDefaultInstance()))
                .isEmpty();
        assertThat(group.acceptReport(report))
                .containsExactly(
                        report.toBuilder().clearPeerReports().build(),
                        job.second.createReport().clearFiles().build());
    }

    static Stream<Arguments> listErrors() {
        return Stream.of(
                createError(
                        "max_inline_bytes is 0",
                        report -> report.addInlineRowsBuilder().setUncompressedBytes(1)),
                createError("0 peer_reports for a group of 2", Report.Builder::clearPeerReports),
                createError(
                        "writer b is not at its index",
                        report -> report.getPeerReportsBuilder(0).setWriterId("a")),
                createError(
                        "offset 0 of slice 1 is expected",
                        report -> report.getPeerReportsBuilder(0)
                                .getRangesBuilder(0)
                                .setStartOffset(1)),
                createError(
                        "has files", report -> report.getPeerReportsBuilder(0).addFiles(report.getFiles(0))),
                createError(
                        "20 rows, but the ranges have 40",
                        report -> report.getFilesBuilder(0).setRowCount(20)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listErrors")
    void errorInAnyPartInvalidatesTheReport(String expectedReason, Consumer<Report.Builder> modification) {
        Report.Builder report = createReport();
        modification.accept(report);

        assertThat(group.findValidationError(report.build(), FileBudget.getDefaultInstance())
                        .orElseThrow())
                .contains(expectedReason);
    }

    private Report.Builder createReport() {
        Report.Builder report = job.first
                .createReport()
                .addPeerReports(
                        job.second.createReport().clearFiles().clearRound().clearEpoch());
        report.getFilesBuilder(0).setRowCount(40);
        return report;
    }

    private static Arguments createError(String expectedReason, Consumer<Report.Builder> modification) {
        return arguments(expectedReason, modification);
    }
}

package io.epochsink.coordinator.job.budget;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochsink.coordinator.job.TestJob;
import io.epochsink.protocol.ReportSizes;
import io.epochsink.protocol.v1.ColumnStatistics;
import io.epochsink.protocol.v1.FileBudget;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportMemoryTest {
    private static final long CAPACITY_BYTES = 100 << 20;

    private final ReportMemory memory = new ReportMemory(CAPACITY_BYTES);
    private final List<ReportMemory.Account> accounts =
            Stream.generate(memory::openAccount).limit(10).toList();

    @Test
    void jobsThatExceedTheirBudgetsLeaveAnotherItsShare() {
        for (ReportMemory.Account account : accounts.subList(1, 10)) {
            assertThat(allocateUntilRefused(account.reserveEpoch(Long.MAX_VALUE, 0)))
                    .isLessThan(CAPACITY_BYTES / 3);
        }

        assertThat(allocateUntilRefused(accounts.get(0).reserveEpoch(0, 0)))
                .isGreaterThanOrEqualTo(CAPACITY_BYTES / 20);
        assertThat(memory.getReservedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
        accounts.forEach(ReportMemory.Account::close);
        assertThat(memory.getReservedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 10, 100, 2_000})
    void reportThatFillsItsBudgetNeedsNoFurtherMemory(int columnCount) {
        JobBudget job = new JobBudget(memory, 0, 0);
        job.setGroups(Map.of("process", Integer.MAX_VALUE));
        ReportMemory.Reservation reservation = job.reserveEpoch();
        long reservedBytes = memory.getReservedBytes();
        FileBudget budget = job.getBudget("process");
        StagedFile file = createFile(columnCount);
        long fileCount = Math.min(budget.getMaxFileCount(), budget.getMaxDescriptionBytes() / file.getSerializedSize());
        Report report = Report.newBuilder()
                .addAllFiles(Stream.generate(() -> file).limit(fileCount).toList())
                .build();

        assertThat(reservation.tryAllocate(ReportSizes.estimateHeapBytes(report)))
                .isTrue();
        assertThat(memory.getReservedBytes()).isEqualTo(reservedBytes);
    }

    @Test
    void epochReleasesItsMemoryWhenItIsWrittenOrItsRoundEnds() {
        TestJob written = new TestJob();
        written.first.sendReport(written.first.createReport());
        assertThat(written.reportMemory.getReservedBytes()).isPositive();
        written.second.sendReport(written.second.createReport());
        assertThat(written.reportMemory.getReservedBytes()).isZero();

        TestJob abandoned = new TestJob();
        abandoned.first.sendReport(abandoned.first.createReport());
        abandoned.second.sendJoin(2);
        assertThat(abandoned.reportMemory.getReservedBytes()).isZero();
    }

    private static long allocateUntilRefused(ReportMemory.Reservation reservation) {
        long allocatedBytes = 0;
        while (reservation.tryAllocate(1_024)) {
            allocatedBytes += 1_024;
        }
        return allocatedBytes;
    }

    private static StagedFile createFile(int columnCount) {
        StagedFile.Builder file = StagedFile.newBuilder().setName("00/1-1-1-0-0123456789abcdef.parquet");
        ByteString bound = ByteString.copyFrom(new byte[Integer.BYTES]);
        for (int fieldId = 1; fieldId <= columnCount; fieldId++) {
            file.addColumns(ColumnStatistics.newBuilder()
                    .setFieldId(fieldId)
                    .setValueCount(1)
                    .setLowerBound(bound)
                    .setUpperBound(bound));
        }
        return file.build();
    }
}

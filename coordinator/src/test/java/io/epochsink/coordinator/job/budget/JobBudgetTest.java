package io.epochsink.coordinator.job.budget;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.epochsink.coordinator.job.context.JobSettings;
import io.epochsink.protocol.ReportSizes;
import io.epochsink.protocol.v1.FileBudget;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.StagedFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups whose records are hashed over partitions, so that each needs a file of every partition. */
class JobBudgetTest {
    private final ReportMemory memory = new ReportMemory(JobSettings.DEFAULTS.reportMemoryBytes());

    @Test
    void busyGroupAmongIdleGroupsGetsItsFiles() {
        JobBudget job = createJob(400);
        IntUnaryOperator partitionCounts = group -> group == 7 ? 1_000 : 0;
        runEpoch(job, 400, partitionCounts);

        assertThat(runEpoch(job, 400, partitionCounts)).hasSize(400);
    }

    @Test
    void everyGroupOfSixtyBusyJobsGetsItsFilesInEveryEpoch() {
        List<JobBudget> jobs = Stream.generate(() -> createJob(50)).limit(60).toList();
        for (int epoch = 0; epoch < 3; epoch++) {
            jobs.forEach(job -> runEpoch(job, 50, group -> 16));
        }

        assertThat(jobs)
                .allSatisfy(job -> assertThat(runEpoch(job, 50, group -> 16)).hasSize(50));
    }

    @Test
    void largeDemandsTakeTurnsAndSmallOnesNeverWait() {
        JobBudget job = createJob(400);
        IntUnaryOperator partitionCounts = group -> group == 399 ? 2 : 1_000;
        Multiset<Integer> servedGroups = HashMultiset.create();

        // An epoch holds the files of about 14 groups.
        for (int epoch = 0; epoch < 100; epoch++) {
            servedGroups.addAll(runEpoch(job, 400, partitionCounts));
        }

        assertThat(IntStream.range(0, 399).map(servedGroups::count)).allMatch(count -> count >= 2 && count <= 4);
        assertThat(servedGroups.count(399)).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 64})
    void backfillInPartitionOrderGetsShortEpochs(int livePartitionCount) {
        JobBudget job = createJob(1);
        PrimitiveIterator.OfInt hours = IntStream.range(0, 21_600).iterator();

        while (hours.hasNext()) {
            Iterator<Integer> livePartitions =
                    IntStream.range(-livePartitionCount, 0).iterator();

            assertThat(stageRecords(job, Iterators.concat(livePartitions, hours)))
                    .isLessThanOrEqualTo(1_024);
        }
    }

    @Test
    void backfillOfEverySliceGetsLongEpochs() {
        JobBudget job = createJob(1);
        job.reserveEpoch().release();
        Report report = createReport(ContiguousSet.closedOpen(0, 1_024))
                .setHasBacklog(true)
                .addWaitingSlices(0)
                .build();
        job.recordReport("0", List.of(report), ReportSizes.estimateHeapBytes(report));

        job.reserveEpoch().release();

        assertThat(job.getBudget("0").getMaxFileCount()).isEqualTo(4_999);
    }

    @ParameterizedTest
    @CsvSource({"1100, true", "4096, true", "1100, false", "4096, false"})
    void recordsThatReturnToTheirPartitionsGetAFileForEach(int partitionCount, boolean isHashed) {
        JobBudget job = createJob(1);
        Iterator<Integer> partitions = isHashed
                ? new Random(1).ints(0, partitionCount).iterator()
                : IntStream.iterate(0, partition -> (partition + 1) % partitionCount)
                        .iterator();

        List<Integer> fileCounts = IntStream.range(0, 20)
                .mapToObj(epoch -> stageRecords(job, Iterators.limit(partitions, 100_000)))
                .toList();

        assertThat(fileCounts.subList(5, 20)).containsOnly(partitionCount);
    }

    @ParameterizedTest
    @CsvSource({"2, 100, 0, 0", "6, 100, 0, 64", "100, 1, 0, 64", "100, 100, 0, 1024", "20, 50, 50, 0"})
    void manyPartitionsAreInlineOnlyIfManyGroupsShareThem(
            int groupCount, int partitionCount, int partitionStride, int expectedLimit) {
        JobBudget job = createJob(groupCount);
        job.reserveEpoch().release();
        for (int group = 0; group < groupCount; group++) {
            int first = group * partitionStride;
            Report report = createReport(ContiguousSet.closedOpen(first, first + partitionCount))
                    .build();
            job.recordReport(String.valueOf(group), List.of(report), ReportSizes.estimateHeapBytes(report));
        }

        job.reserveEpoch().release();

        assertThat(job.getBudget("0").getMaxInlinePartitionCount()).isEqualTo(expectedLimit);
        assertThat(job.getBudget("0").getMaxInlineBytes() > 0).isEqualTo(expectedLimit > 0);
    }

    private static Report.Builder createReport(Set<Integer> partitions) {
        Report.Builder report = Report.newBuilder().addRanges(SliceRange.getDefaultInstance());
        partitions.forEach(partition -> report.addFilesBuilder()
                .addPartitionBuilder()
                .setValue(ByteString.copyFrom(Ints.toByteArray(partition))));
        return report;
    }

    /** Lets the only group stage records of {@code partitions} until one lacks a file, and returns the file count. */
    private static int stageRecords(JobBudget job, Iterator<Integer> partitions) {
        job.reserveEpoch().release();
        Set<Integer> stagedPartitions = new HashSet<>();
        while (partitions.hasNext()
                && stagedPartitions.size() < job.getBudget("0").getMaxFileCount()) {
            stagedPartitions.add(partitions.next());
        }
        Report.Builder report = createReport(stagedPartitions).setHasBacklog(partitions.hasNext());
        job.recordReport("0", List.of(report.build()), ReportSizes.estimateHeapBytes(report.build()));
        return stagedPartitions.size();
    }

    @Test
    void extraRequestsAreDividedAmongJobsAndThenGroups() {
        JobBudget job = createJob(8);
        JobBudget other = createJob(1);
        runEpoch(job, 8, group -> 1);
        assertThat(job.getBudget("7").getExtraRequestCount()).isEqualTo(1);
        assertThat(job.getExtraRequestCount()).isEqualTo(2);

        other.close();
        runEpoch(job, 8, group -> 1);
        assertThat(job.getBudget("7").getExtraRequestCount()).isEqualTo(2);
    }

    private JobBudget createJob(int groupCount) {
        JobBudget job = new JobBudget(memory, JobSettings.DEFAULTS.maxInlineBytes(), 20);
        job.setGroups(Maps.toMap(
                IntStream.range(0, groupCount).mapToObj(String::valueOf).toList(), process -> 4_999));
        return job;
    }

    /** Returns the groups whose budget had a file for each of their partitions. */
    @CanIgnoreReturnValue
    private static List<Integer> runEpoch(JobBudget job, int groupCount, IntUnaryOperator partitionCounts) {
        ReportMemory.Reservation reservation = job.reserveEpoch();
        List<Integer> servedGroups = new ArrayList<>();
        long grantedBytes = 0;
        for (int group = 0; group < groupCount; group++) {
            FileBudget budget = job.getBudget(String.valueOf(group));
            grantedBytes += ReportSizes.HEAP_BYTES_PER_DESCRIPTION_BYTE * budget.getMaxDescriptionBytes();
            int fileCount = Math.min(partitionCounts.applyAsInt(group), budget.getMaxFileCount());
            Report report = Report.newBuilder()
                    .addAllFiles(Collections.nCopies(fileCount, StagedFile.getDefaultInstance()))
                    .setHasBacklog(fileCount < partitionCounts.applyAsInt(group))
                    .build();
            job.recordReport(String.valueOf(group), List.of(report), ReportSizes.estimateHeapBytes(report));
            if (!report.getHasBacklog()) {
                servedGroups.add(group);
            }
        }
        assertThat(grantedBytes).isLessThanOrEqualTo(reservation.getReservedBytes());
        reservation.release();
        return servedGroups;
    }
}

package io.epochsink.coordinator.table.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.api.MaintenanceSettings.Rewrites;
import io.epochsink.table.api.MaintenanceStore.LiveManifest;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.SequenceNumber;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RewritePlannerTest {
    /** Without a snapshot summary, a row counts as one byte. */
    private Rewrites settings = MaintenanceSettings.parseProperties(Map.of("write.target-file-size-bytes", "1000"))
            .rewrites();

    private static final TableVersion TABLE = new TableVersion(
            "table", new SequenceNumber(0), -1, Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), List.of(), 0, "");

    private final RewritePlanner planner = new RewritePlanner();

    /** Oldest first. */
    private final List<LiveManifest> head = new ArrayList<>();

    private final Set<String> claimed = new HashSet<>();

    private long sequenceNumber;
    private long nowNanos;

    @Test
    void manifestWithoutWritableSpecIsExaminedOnceByTheDropOfADeleteManifest() {
        ManifestInfo data = addManifest(
                CompactionStage.FINAL.getLevel(), ManifestInfo.newBuilder().setSpecId(1));
        head.set(0, new LiveManifest(data, CompactionStage.FINAL.getLevel(), false));
        ManifestInfo deletes = addDeleteManifest();

        assertThat(planAfter(Duration.ZERO)).singleElement().satisfies(task -> {
            assertThat(task.getInputsList()).containsExactly(deletes);
            assertThat(task.getUnaffectedManifestsList()).containsExactly(data);
        });
        planner.discardAnalyses(List.of(data.getLocation()));
        assertThat(planAfter(Duration.ofHours(1))).isEmpty();
    }

    @Test
    void mergedFilesWaitUntilTheyFillAFinalFile() {
        List<ManifestInfo> merged = Stream.generate(() -> addManifest(CompactionStage.MERGED.getLevel(), 100))
                .limit(9)
                .toList();
        assertThat(planAfter(Duration.ZERO)).isEmpty();

        addManifest(CompactionStage.MERGED.getLevel(), 100);
        assertThat(planAfter(Duration.ofSeconds(10)))
                .map(RewriteTask::getInputsList)
                .containsExactly(merged);
    }

    @Test
    void mergedFilesAreABacklogWhileTheyAreDueForTheirFinalEncoding() {
        addManifest(CompactionStage.MERGED.getLevel(), 100);
        assertThat(planAfter(Duration.ZERO)).isEmpty();
        assertThat(getStatus().getBacklogFileCount()).isZero();

        assertThat(planAfter(Duration.ofMinutes(1))).hasSize(1);
        assertThat(planAfter(Duration.ofSeconds(5))).hasSize(1);
        assertThat(getStatus().getBacklogFileCount()).isOne();
        assertThat(getStatus().getBacklogAgeMs()).isEqualTo(5_000);

        addManifest(CompactionStage.NEW.getLevel(), 100);
        assertThat(planAfter(Duration.ZERO)).isEmpty();
        mergeLastManifest();
        assertThat(planAfter(Duration.ZERO)).isEmpty();
        assertThat(getStatus().getBacklogFileCount()).isZero();
    }

    @Test
    void mergeOfTheLastEpochDoesNotPostponeItsFinalEncoding() {
        addManifest(CompactionStage.NEW.getLevel(), 1);
        assertThat(planAfter(Duration.ZERO)).isEmpty();
        ManifestInfo merged = mergeLastManifest();
        assertThat(planAfter(Duration.ofSeconds(10))).isEmpty();

        assertThat(planAfter(Duration.ofSeconds(20)))
                .map(RewriteTask::getInputsList)
                .containsExactly(List.of(merged));
    }

    @Test
    void singleNewFileOfAnIdleTableGoesDirectlyToTheFinalEncoding() {
        ManifestInfo merged = addManifest(CompactionStage.MERGED.getLevel(), 1);
        ManifestInfo last = addManifest(CompactionStage.NEW.getLevel(), 1);
        assertThat(planAfter(Duration.ZERO)).isEmpty();

        assertThat(planAfter(Duration.ofSeconds(30))).singleElement().satisfies(task -> {
            assertThat(task.getInputsList()).containsExactly(merged, last);
            assertThat(task.getLevel()).isEqualTo(CompactionStage.FINAL.getLevel());
        });
    }

    @Test
    void mergedFilesOfAnIdleTableWaitForTheRemainingMerges() {
        claimed.add(addManifest(CompactionStage.NEW.getLevel(), 1).getLocation());
        addManifest(CompactionStage.NEW.getLevel(), 1);
        planAfter(Duration.ZERO);

        mergeLastManifest();

        assertThat(planAfter(Duration.ofMinutes(1))).isEmpty();
    }

    @Test
    void finalEncodingDoesNotSpanAnEpochThatAnotherTaskHasClaimed() {
        addManifest(CompactionStage.MERGED.getLevel(), 100);
        claimed.add(addManifest(CompactionStage.NEW.getLevel(), 10).getLocation());
        ManifestInfo later = addManifest(CompactionStage.NEW.getLevel(), 800);
        addManifest(CompactionStage.NEW.getLevel(), 800);

        assertThat(planAfter(Duration.ZERO)).map(RewriteTask::getInputsList).containsExactly(List.of(later));
    }

    @Test
    void mergedFilesThatPrecedeASmallFinalFileAreEncodedAloneAndAtOnce() {
        addManifest(CompactionStage.OPEN.getLevel(), ManifestInfo.newBuilder().setMinSequenceNumber(1));
        addManifest(CompactionStage.NEW.getLevel(), 800);
        ManifestInfo merged = addManifest(
                CompactionStage.MERGED.getLevel(),
                ManifestInfo.newBuilder().setExistingRowCount(100).setMinSequenceNumber(0));

        assertThat(planAfter(Duration.ZERO)).map(RewriteTask::getInputsList).containsExactly(List.of(merged));
    }

    @Test
    void mergeDoesNotSpanMergedFiles() {
        List<ManifestInfo> earlier =
                List.of(addManifest(CompactionStage.NEW.getLevel(), 1), addManifest(CompactionStage.NEW.getLevel(), 1));
        addManifest(CompactionStage.MERGED.getLevel(), 1);
        List<ManifestInfo> later =
                List.of(addManifest(CompactionStage.NEW.getLevel(), 1), addManifest(CompactionStage.NEW.getLevel(), 1));
        planAfter(Duration.ZERO);

        assertThat(planAfter(Duration.ofSeconds(10)))
                .map(RewriteTask::getInputsList)
                .containsExactly(earlier, later);
    }

    @ParameterizedTest
    @EnumSource(names = {"MERGED", "OPEN"})
    void consolidationDoesNotSpanAnEpochThatAnotherTaskHasClaimed(CompactionStage claimedStage) {
        addManifest(CompactionStage.OPEN.getLevel(), 1);
        claimed.add(addManifest(claimedStage.getLevel(), 1).getLocation());
        List<ManifestInfo> later = Stream.generate(() -> addManifest(CompactionStage.OPEN.getLevel(), 1))
                .limit(10)
                .toList();

        assertThat(planAfter(Duration.ZERO)).map(RewriteTask::getInputsList).containsExactly(later);
    }

    @Test
    void pendingFilesAreABacklog() {
        addManifest(CompactionStage.PENDING.getLevel(), 100);

        assertThat(planAfter(Duration.ZERO)).hasSize(1);
        assertThat(getStatus().getBacklogFileCount()).isOne();
    }

    @Test
    void backlogOfNewManifestsIsCombinedWithoutMergingItsFiles() {
        for (int index = 0; index < 1_000; index++) {
            addManifest(CompactionStage.MERGED.getLevel(), 100);
        }
        for (int index = 0; index < 1_000; index++) {
            addManifest(CompactionStage.NEW.getLevel(), 1);
        }
        assertThat(planAfter(Duration.ZERO)).isNotEmpty().noneMatch(RewriteTask::getKeepsFiles);

        addManifest(CompactionStage.NEW.getLevel(), 1);

        assertThat(planAfter(Duration.ZERO))
                .anyMatch(RewriteTask::getKeepsFiles)
                .allMatch(task -> task.getKeepsFiles() == CompactionStage.isMerge(task));
    }

    @Test
    void newManifestsThatFillAFinalFileAreNotMerged() {
        ManifestInfo merged = addManifest(CompactionStage.MERGED.getLevel(), 400);
        ManifestInfo first = addManifest(CompactionStage.NEW.getLevel(), 400);
        assertThat(planAfter(Duration.ZERO)).isEmpty();

        addManifest(CompactionStage.NEW.getLevel(), 400);

        assertThat(planAfter(Duration.ofSeconds(1))).singleElement().satisfies(task -> {
            assertThat(task.getInputsList()).containsExactly(merged, first);
            assertThat(task.getLevel()).isEqualTo(CompactionStage.FINAL.getLevel());
        });
    }

    @Test
    void smallFilesOfOldDataAreGroupedWhileNewDataArrives() {
        List<ManifestInfo> open = List.of(
                addManifest(CompactionStage.OPEN.getLevel(), 1), addManifest(CompactionStage.OPEN.getLevel(), 1));
        assertThat(planAfter(Duration.ZERO)).isEmpty();

        addManifest(CompactionStage.NEW.getLevel(), 1);
        RewriteTask task = Iterables.getOnlyElement(planAfter(Duration.ofMinutes(20)));

        assertThat(task.getInputsList()).isEqualTo(open);
        assertThat(task.getInactiveSequenceNumber()).isEqualTo(2);
    }

    @Test
    void deleteManifestIsDroppedOnlyOnceEveryOlderManifestIsPurged() {
        ManifestInfo original = addManifest(CompactionStage.FINAL.getLevel(), 10);
        ManifestInfo deletes = addDeleteManifest();
        assertThat(planAfter(Duration.ZERO)).isEmpty();

        RewriteTask purge = Iterables.getOnlyElement(planAfter(Duration.ofMinutes(1)));
        ManifestInfo pending = commitRewrite(purge, CompactionStage.PENDING.getLevel());
        RewriteTask remainder = Iterables.getOnlyElement(planAfter(Duration.ZERO));
        assertThat(remainder.getInputsList()).containsExactly(pending);
        assertThat(remainder.getPurgesDeletedRows()).isTrue();

        ManifestInfo purged = commitRewrite(remainder, CompactionStage.FINAL.getLevel());
        Rewrite drop = createRewrite(Iterables.getOnlyElement(planAfter(Duration.ZERO)), RewriteResult.newBuilder());
        assertThat(drop.task().getInputsList()).containsExactly(deletes);
        assertThat(drop.isValidOn(TABLE, Rewrite.ManifestIndex.create(List.of(purged, deletes))))
                .isTrue();
        assertThat(drop.isValidOn(TABLE, Rewrite.ManifestIndex.create(List.of(original, deletes))))
                .as("validity after a rollback of the purge")
                .isFalse();
    }

    @Test
    void deleteManifestThatIsStillUsedCausesNoFurtherTask() {
        addManifest(CompactionStage.FINAL.getLevel(), 10);
        ManifestInfo deletes = addDeleteManifest();
        planAfter(Duration.ZERO);
        RewriteTask purge = Iterables.getOnlyElement(planAfter(Duration.ofMinutes(1)));

        planner.recordResult(
                createRewrite(purge, RewriteResult.newBuilder().addUsedDeleteManifestLocations(deletes.getLocation())));

        assertThat(planAfter(Duration.ofHours(1))).isEmpty();
    }

    @Test
    void mergeOfDeleteManifestsDoesNotPostponeThePurge() {
        addManifest(CompactionStage.FINAL.getLevel(), 10);
        addDeleteManifest();
        assertThat(planAfter(Duration.ZERO)).isEmpty();

        for (int index = 1; index <= 40; index++) {
            head.removeIf(manifest -> manifest.info().getHoldsDeleteFiles());
            addDeleteManifest();
            assertThat(planAfter(Duration.ofSeconds(30)))
                    .as("tasks after %d s", 30 * index)
                    .hasSize(index / 40);
        }
    }

    @Test
    void resultMustAccountForEveryRow() {
        RewriteTask task = RewriteTask.newBuilder()
                .addInputs(addManifest(CompactionStage.NEW.getLevel(), 5))
                .build();
        RewriteResult.Builder result =
                RewriteResult.newBuilder().addLiveFiles(addManifest(CompactionStage.MERGED.getLevel(), 3));
        assertThat(createRewrite(task, result.setPurgedRowCount(2)).findValidationError())
                .isEmpty();
        assertThat(createRewrite(task, result.setPurgedRowCount(1)).findValidationError())
                .isPresent();
    }

    private TableStatus getStatus() {
        TableStatus.Builder status = TableStatus.newBuilder();
        planner.populateStatus(status, nowNanos);
        return status.build();
    }

    private List<RewriteTask> planAfter(Duration delay) {
        nowNanos += delay.toNanos();
        planner.setManifests(Lists.reverse(head), nowNanos);
        List<ManifestInfo> deletes = head.stream()
                .map(LiveManifest::info)
                .filter(ManifestInfo::getHoldsDeleteFiles)
                .toList();
        return planner.planTasks(TABLE, claimed, settings, nowNanos).stream()
                .map(task -> task.addAllDeleteManifests(deletes).build())
                .toList();
    }

    private ManifestInfo commitRewrite(RewriteTask task, int outputLevel) {
        head.removeIf(manifest -> task.getInputsList().contains(manifest.info()));
        ManifestInfo output = addManifest(outputLevel, 1);
        planner.recordResult(createRewrite(task, RewriteResult.newBuilder().addLiveFiles(output)));
        return output;
    }

    private ManifestInfo mergeLastManifest() {
        ManifestInfo input = head.remove(head.size() - 1).info();
        return addManifest(CompactionStage.MERGED.getLevel(), input.getExistingRowCount());
    }

    private static Rewrite createRewrite(RewriteTask task, RewriteResult.Builder result) {
        return new Rewrite(TABLE.uuid(), task, result.build(), Set.of());
    }

    private ManifestInfo addManifest(int level, long rowCount) {
        return addManifest(level, ManifestInfo.newBuilder().setExistingRowCount(rowCount));
    }

    private ManifestInfo addManifest(int level, ManifestInfo.Builder builder) {
        ManifestInfo info = builder.setLocation("manifest-" + ++sequenceNumber)
                .setSequenceNumber(sequenceNumber)
                .setExistingFileCount(1)
                .build();
        head.add(new LiveManifest(info, level, true));
        return info;
    }

    private ManifestInfo addDeleteManifest() {
        return addManifest(
                CompactionStage.NEW.getLevel(), ManifestInfo.newBuilder().setHoldsDeleteFiles(true));
    }
}

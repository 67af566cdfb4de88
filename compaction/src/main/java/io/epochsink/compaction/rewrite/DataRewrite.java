package io.epochsink.compaction.rewrite;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.rows.DeletedRows;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.util.BinPacking;

/** The execution of one task whose inputs are data manifests. */
final class DataRewrite {
    /** A task's work is measured in bytes of output. More than this share of the target size is split off. */
    private static final double MAX_WORK_RATIO = 1.25;

    private static final long MIN_WORK_LIMIT_BYTES = 128 << 20;
    private static final long MIN_WORK_BYTES_PER_FILE = 16 << 10;

    /** The task for a pending manifest splits it again if necessary. */
    private static final int MAX_PENDING_MANIFEST_COUNT = 16;

    private final TaskContext context;
    private final RewriteTask task;
    private final FileGrouper grouper;
    private final DeletedRows deletes;
    private final List<InputManifest> inputs;
    private final List<LiveFile> files;

    DataRewrite(TaskContext context, List<InputManifest> inputs) {
        this.context = context;
        this.inputs = inputs;
        files = inputs.stream().flatMap(input -> input.getFiles().stream()).toList();
        task = context.task();
        grouper = new FileGrouper(task, context.columnCount());
        deletes = context.readDeletes(task.getDeleteManifestsList().stream()
                .filter(manifest ->
                        task.getInputsList().stream().anyMatch(input -> Rewrite.mayDeleteFrom(manifest, input)))
                .toList());
    }

    RewriteResult rewriteFiles(GroupCompactor compactor) throws IOException {
        OutputManifests outputs = new OutputManifests(context);
        List<List<LiveFile>> groups =
                task.getKeyRangeFileCount() > 0 ? selectKeyRangeGroup(outputs) : selectWork(outputs);
        compactor.compactGroups(context, groups, deletes, outputs::replaceFiles);
        RewriteResult.Builder result = outputs.writeManifests(inputs);
        if (task.getPurgesDeletedRows()) {
            files.stream()
                    .filter(live -> !isRewritable(live))
                    .flatMap(live -> deletes.findCandidates(live.file()).stream())
                    .map(DeleteFile::manifestLocation)
                    .distinct()
                    .forEach(result::addUsedDeleteManifestLocations);
        }
        return result.build();
    }

    private boolean isRewritable(LiveFile live) {
        return !task.getKeepsFiles() && live.encoding() != LiveFile.Encoding.FOREIGN && deletes.canResolve(live.file());
    }

    /** Returns the groups that this task compacts. If they are too many, it leaves them all to further tasks. */
    private List<List<LiveFile>> selectWork(OutputManifests outputs) {
        List<List<LiveFile>> groups = selectGroups();
        List<List<LiveFile>> parts = splitWork(groups);
        if (parts.size() <= 1) {
            return groups;
        }
        parts.forEach(part -> outputs.deferFiles(part, CompactionStage.PENDING.getLevel()));
        return List.of();
    }

    /** A sort takes minutes, so a task runs it only if its input has no other group, and no files that other tasks need. */
    private List<List<LiveFile>> selectKeyRangeGroup(OutputManifests outputs) {
        if (context.createFormat().getOrder().isUnsorted()) {
            return List.of();
        }
        KeyRangeGroups selection = KeyRangeGroups.create(
                FileGrouper.splitByPartition(listCandidates(), context.getInputSpec()), task, context.columnCount());
        List<List<LiveFile>> groups = selection.groups();
        if (inputs.size() == 1 && groups.size() == 1 && groups.get(0).size() == files.size()) {
            return groups;
        }
        outputs.deferFiles(selection.waitingFiles(), CompactionStage.KEY_RANGE_WAITING_LEVEL);
        for (List<List<LiveFile>> part : Lists.partition(groups, groups.size() / MAX_PENDING_MANIFEST_COUNT + 1)) {
            outputs.deferFiles(
                    part.stream().flatMap(List::stream).toList(), CompactionStage.KEY_RANGE_PENDING.getLevel());
        }
        return List.of();
    }

    /** Returns the files that may be rewritten, oldest first. */
    private List<LiveFile> listCandidates() {
        return files.stream()
                .filter(this::isRewritable)
                .sorted(Comparator.comparingLong(LiveFile::getDataSequenceNumber))
                .toList();
    }

    private List<List<LiveFile>> selectGroups() {
        List<LiveFile> candidates = listCandidates();
        List<List<LiveFile>> groups = new ArrayList<>(grouper.groupFiles(candidates, context.getInputSpec()));
        if (task.getPurgesDeletedRows()) {
            Set<LiveFile> grouped = groups.stream().flatMap(List::stream).collect(Collectors.toSet());
            candidates.stream()
                    .filter(live -> !grouped.contains(live)
                            && !deletes.findCandidates(live.file()).isEmpty())
                    .forEach(live -> groups.add(List.of(live)));
        }
        return groups;
    }

    /** Returns the files of {@code groups} in parts of about one task's work, which other workers can take in parallel. */
    private List<List<LiveFile>> splitWork(List<List<LiveFile>> groups) {
        long limitBytes = Longs.max(
                MIN_WORK_LIMIT_BYTES,
                (long) (task.getTargetFileBytes() * MAX_WORK_RATIO),
                groups.stream().mapToLong(this::estimateWorkBytes).sum() / MAX_PENDING_MANIFEST_COUNT);
        return new BinPacking.ListPacker<List<LiveFile>>(limitBytes, 2, false)
                .pack(groups, this::estimateWorkBytes).stream()
                        .map(part -> part.stream().flatMap(List::stream).toList())
                        .toList();
    }

    private long estimateWorkBytes(List<LiveFile> group) {
        return group.stream()
                .mapToLong(file -> Math.max(MIN_WORK_BYTES_PER_FILE, grouper.estimateFinalBytes(file)))
                .sum();
    }
}

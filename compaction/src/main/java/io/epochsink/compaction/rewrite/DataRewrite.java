package io.epochsink.compaction.rewrite;

import com.google.common.primitives.Longs;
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
        List<List<LiveFile>> groups = task.getKeepsFiles() ? List.of() : selectGroups();
        List<List<LiveFile>> parts = splitWork(groups);
        OutputManifests outputs = new OutputManifests(context);
        if (parts.size() > 1) {
            parts.forEach(outputs::deferFiles);
        } else {
            compactor.compactGroups(context, groups, deletes, outputs::replaceFiles);
        }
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

    private List<List<LiveFile>> selectGroups() {
        List<LiveFile> candidates = files.stream()
                .filter(this::isRewritable)
                .sorted(Comparator.comparingLong(LiveFile::getDataSequenceNumber))
                .toList();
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

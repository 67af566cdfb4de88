package io.epochsink.compaction.rewrite;

import com.google.common.collect.Iterables;
import io.epochsink.compaction.rewrite.GroupCompactor.Replacement;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestWriter;

/**
 * Distributes the live files of a task over manifests by level. Each entry is encoded when it is added, and nothing is stored
 * before {@link #writeManifests}.
 */
final class OutputManifests {
    private final TaskContext context;
    private final RewriteTask task;
    private final RewriteResult.Builder result = RewriteResult.newBuilder();
    private final Map<Integer, ManifestWriter<DataFile>> writersByLevel = new TreeMap<>();
    private final Map<LiveFile, ManifestWriter<DataFile>> pendingWriters = new LinkedHashMap<>();
    private final Set<LiveFile> removedFiles = new LinkedHashSet<>();

    OutputManifests(TaskContext context) {
        this.context = context;
        task = context.task();
    }

    /** Puts {@code files} into a pending manifest of their own. */
    void deferFiles(List<LiveFile> files) {
        ManifestWriter<DataFile> writer = createWriter(CompactionStage.PENDING.getLevel());
        files.forEach(file -> pendingWriters.put(file, writer));
    }

    void replaceFiles(Replacement replacement) {
        removedFiles.addAll(replacement.removed());
        for (DataFile file : replacement.added()) {
            getWriter(selectLevel(FileGrouper.isFinalSize(context.computeWeightBytes(file), task)))
                    .add(file, replacement.getDataSequenceNumber());
            result.setAddedBytes(result.getAddedBytes() + file.fileSizeInBytes());
        }
        result.setRemovedBytes(result.getRemovedBytes() + LiveFile.sumBytes(replacement.removed()))
                .setPurgedRowCount(result.getPurgedRowCount() + replacement.purgedRowCount());
    }

    /** Keeps the files of {@code inputs} that were not replaced. Writes nothing if nothing would change. */
    RewriteResult.Builder writeManifests(List<InputManifest> inputs) throws IOException {
        if (inputs.size() == 1 && isUnchanged(task.getInputs(0), inputs.get(0).getFiles())) {
            return result;
        }
        inputs.forEach(input -> input.copyEntries(this::findWriter));
        for (ManifestWriter<DataFile> writer :
                Iterables.concat(writersByLevel.values(), new LinkedHashSet<>(pendingWriters.values()))) {
            result.addLiveFiles(storeManifest(writer));
        }
        if (!removedFiles.isEmpty()) {
            ManifestWriter<DataFile> writer = createWriter(task.getLevel());
            removedFiles.forEach(live -> writer.delete(
                    live.file(), live.getDataSequenceNumber(), live.file().fileSequenceNumber()));
            result.setRemovedFiles(storeManifest(writer));
        }
        return result;
    }

    private boolean isUnchanged(ManifestInfo input, List<LiveFile> files) {
        int inputLevel = TableLocations.getManifestLevel(input.getLocation());
        return input.getAddedFileCount() == 0
                && removedFiles.isEmpty()
                && pendingWriters.isEmpty()
                && files.stream().allMatch(live -> selectLevel(live) == inputLevel);
    }

    private Optional<ManifestWriter<DataFile>> findWriter(LiveFile live) {
        return removedFiles.contains(live)
                ? Optional.empty()
                : Optional.of(
                        Objects.requireNonNullElseGet(pendingWriters.get(live), () -> getWriter(selectLevel(live))));
    }

    private int selectLevel(LiveFile live) {
        return selectLevel(
                live.encoding() == LiveFile.Encoding.FOREIGN || FileGrouper.isFinalSize(live.weightBytes(), task));
    }

    private int selectLevel(boolean isFinal) {
        return isFinal || CompactionStage.isMerge(task) ? task.getLevel() : CompactionStage.OPEN.getLevel();
    }

    private ManifestWriter<DataFile> getWriter(int level) {
        return writersByLevel.computeIfAbsent(level, this::createWriter);
    }

    private ManifestWriter<DataFile> createWriter(int level) {
        return Manifests.createWriter(context.getInputSpec(), context.createManifestFile(level));
    }

    private static ManifestInfo storeManifest(ManifestWriter<DataFile> writer) throws IOException {
        writer.close();
        return Manifests.toInfo(writer.toManifestFile());
    }
}

package io.epochsink.compaction.rewrite;

import com.google.common.collect.Lists;
import io.epochsink.compaction.rewrite.GroupCompactor.Replacement;
import io.epochsink.table.api.ManifestLevels;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestWriter;

/** Distributes the live files of a task over manifests by level, and writes those. */
final class OutputManifests {
    private interface Entry {
        void writeTo(ManifestWriter<DataFile> writer);
    }

    private final TaskContext context;
    private final RewriteTask task;
    private final RewriteResult.Builder result = RewriteResult.newBuilder();
    private final Map<Integer, List<Entry>> entriesByLevel = new TreeMap<>();
    private final List<List<Entry>> pendingManifests = new ArrayList<>();
    private final List<Entry> removedEntries = new ArrayList<>();
    private final Set<LiveFile> assignedFiles = new HashSet<>();

    OutputManifests(TaskContext context) {
        this.context = context;
        task = context.task();
    }

    /** Puts {@code files} into a pending manifest of their own. */
    void deferFiles(List<LiveFile> files) {
        assignedFiles.addAll(files);
        pendingManifests.add(Lists.transform(files, OutputManifests::createExistingEntry));
    }

    void replaceFiles(Replacement replacement) {
        assignedFiles.addAll(replacement.removed());
        long dataSequenceNumber = replacement.getDataSequenceNumber();
        for (DataFile file : replacement.added()) {
            addEntry(
                    FileGrouper.isFinalSize(FileGrouper.computeWeightBytes(file, task), task),
                    writer -> writer.add(file, dataSequenceNumber));
            result.setAddedBytes(result.getAddedBytes() + file.fileSizeInBytes());
        }
        for (LiveFile live : replacement.removed()) {
            DataFile file = live.file();
            removedEntries.add(writer ->
                    writer.delete(file.copyWithoutStats(), file.dataSequenceNumber(), file.fileSequenceNumber()));
        }
        result.setRemovedBytes(result.getRemovedBytes() + LiveFile.sumBytes(replacement.removed()))
                .setPurgedRowCount(result.getPurgedRowCount() + replacement.purgedRowCount());
    }

    /** Keeps those of {@code inputFiles} that were neither replaced nor deferred. Writes nothing if nothing would change. */
    RewriteResult.Builder writeManifests(List<LiveFile> inputFiles) throws IOException {
        for (LiveFile live : inputFiles) {
            if (!assignedFiles.contains(live)) {
                addEntry(
                        live.encoding() == LiveFile.Encoding.FOREIGN
                                || FileGrouper.isFinalSize(live.weightBytes(), task),
                        createExistingEntry(live));
            }
        }
        int inputLevel = TableLocations.getManifestLevel(task.getInputs(0).getLocation());
        if (task.getInputsCount() == 1
                && task.getInputs(0).getAddedFileCount() == 0
                && assignedFiles.isEmpty()
                && entriesByLevel.keySet().equals(Set.of(inputLevel))) {
            return result;
        }
        for (Map.Entry<Integer, List<Entry>> level : entriesByLevel.entrySet()) {
            result.addLiveFiles(writeManifest(level.getKey(), level.getValue()));
        }
        for (List<Entry> entries : pendingManifests) {
            result.addLiveFiles(writeManifest(ManifestLevels.PENDING, entries));
        }
        return removedEntries.isEmpty()
                ? result
                : result.setRemovedFiles(writeManifest(task.getLevel(), removedEntries));
    }

    private void addEntry(boolean isFinal, Entry entry) {
        int level = isFinal || task.getLevel() == ManifestLevels.MERGED ? task.getLevel() : ManifestLevels.OPEN;
        entriesByLevel.computeIfAbsent(level, unused -> new ArrayList<>()).add(entry);
    }

    private static Entry createExistingEntry(LiveFile live) {
        return writer -> writer.existing(
                live.file(),
                live.addingSnapshotId(),
                live.getDataSequenceNumber(),
                live.file().fileSequenceNumber());
    }

    private ManifestInfo writeManifest(int level, List<Entry> entries) throws IOException {
        ManifestWriter<DataFile> writer =
                Manifests.createWriter(context.getInputSpec(), context.createManifestFile(level));
        try (writer) {
            entries.forEach(entry -> entry.writeTo(writer));
        }
        return Manifests.toInfo(writer.toManifestFile());
    }
}

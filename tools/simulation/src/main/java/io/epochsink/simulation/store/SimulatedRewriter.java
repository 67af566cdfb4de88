package io.epochsink.simulation.store;

import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Stands for a compaction worker: it merges manifests, and the data files from which no known delete file deletes. */
record SimulatedRewriter(ObjectStore objects, SimulatedTable table) {
    RewriteResult runTask(RewriteTask task) {
        StoredFile.Kind kind = new StoredFile.RequestFile(task.getMaxBaseSequenceNumber());
        Set<String> deleteTargets = readDeleteTargets(task.getDeleteManifestsList());
        List<ContentFile> live = new ArrayList<>(readFiles(task.getInputsList()));
        List<ContentFile> merged = live.stream()
                .filter(file -> task.getTargetFileBytes() > 0 && !deleteTargets.contains(file.location()))
                .toList();
        RewriteResult.Builder result = RewriteResult.newBuilder();
        if (merged.size() > 1) {
            merged.forEach(file -> objects.readObject(file.location(), Object.class));
            // A defective worker loses a row.
            List<Long> rowIds = merged.stream()
                    .flatMap(file -> file.rowIds().stream())
                    .skip(table.drawFault() ? 1 : 0)
                    .toList();
            live.removeIf(file -> !deleteTargets.contains(file.location()));
            live.add(objects.putContentFile(table.getName(), kind, rowIds, ""));
            result.setRemovedFiles(objects.putManifest(table.getName(), kind, task.getLevel(), List.of())
                    .info());
        } else if (task.getInputsCount() == 1) {
            return result.build();
        }
        return result.setLiveFiles(objects.putManifest(table.getName(), kind, task.getLevel(), live)
                        .info())
                .build();
    }

    boolean verifyRewrite(Rewrite rewrite, List<ManifestInfo> deleteManifests) {
        Set<String> deleteTargets = readDeleteTargets(deleteManifests);
        return objects.getManifest(rewrite.result().getLiveFiles())
                        .streamLocations()
                        .allMatch(objects::hasObject)
                && rewrite.task().getInputsList().stream()
                        .map(objects::getManifest)
                        .flatMap(Manifest::streamLocations)
                        .noneMatch(deleteTargets::contains);
    }

    private Set<String> readDeleteTargets(List<ManifestInfo> deleteManifests) {
        return readFiles(deleteManifests).stream().map(ContentFile::deletesFrom).collect(Collectors.toSet());
    }

    private List<ContentFile> readFiles(List<ManifestInfo> manifests) {
        return manifests.stream()
                .flatMap(info -> objects.readObject(info.getLocation(), Manifest.class).files().stream())
                .toList();
    }
}

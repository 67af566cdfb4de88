package io.epochsink.table.api;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.Base64;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The value of the table property {@link #PROPERTY}: what any committer needs to check the outputs of the last {@code replace}
 * snapshot, and to reverse it. It depends on no file of that snapshot, because any of them may have been deleted before the commit.
 *
 * @param outputCount the number of manifests with live files that the snapshot added
 * @param inputIndexes a bitmap in Base64 over the manifests of {@code baseManifestList}, sorted by location
 */
public record CommittedRewrite(
        long snapshotId,
        long sequenceNumber,
        int outputCount,
        long addedBytes,
        long removedBytes,
        long purgedRowCount,
        long baseSnapshotId,
        String inputIndexes,
        String baseManifestList) {
    public static final String PROPERTY = "epochsink.last-rewrite";

    private static final int FIELD_COUNT = 9;

    /** Describes the last snapshot of {@code chain}, in which {@code rewrites} have replaced the manifests at {@code inputLocations}. */
    static CommittedRewrite create(
            TableVersion base, SnapshotChain chain, List<Rewrite> rewrites, Set<String> inputLocations) {
        List<ManifestInfo> sorted = sortManifests(chain.getBaseManifests());
        BitSet inputs = new BitSet();
        IntStream.range(0, sorted.size())
                .filter(index -> inputLocations.contains(sorted.get(index).getLocation()))
                .forEach(inputs::set);
        return new CommittedRewrite(
                chain.getResultSnapshotId(),
                base.lastSequenceNumber().value() + chain.getSnapshotCount(),
                listOutputs(chain.getHeadManifests(), chain.getResultSnapshotId())
                        .size(),
                sumResults(rewrites, RewriteResult::getAddedBytes),
                sumResults(rewrites, RewriteResult::getRemovedBytes),
                sumResults(rewrites, RewriteResult::getPurgedRowCount),
                base.headSnapshotId(),
                Base64.getEncoder().encodeToString(inputs.toByteArray()),
                base.findHead().orElseThrow().manifestList());
    }

    /** An unreadable value counts as absent, because it must not stop commits. */
    public static Optional<CommittedRewrite> readFrom(TableVersion version) {
        List<String> fields = Splitter.on(',')
                .limit(FIELD_COUNT)
                .splitToList(version.properties().getOrDefault(PROPERTY, ""));
        try {
            return fields.size() < FIELD_COUNT
                    ? Optional.empty()
                    : Optional.of(new CommittedRewrite(
                            Long.parseLong(fields.get(0)),
                            Long.parseLong(fields.get(1)),
                            Integer.parseInt(fields.get(2)),
                            Long.parseLong(fields.get(3)),
                            Long.parseLong(fields.get(4)),
                            Long.parseLong(fields.get(5)),
                            Long.parseLong(fields.get(6)),
                            fields.get(7),
                            fields.get(8)));
        } catch (NumberFormatException unreadable) {
            return Optional.empty();
        }
    }

    String formatValue() {
        return Joiner.on(',')
                .join(
                        snapshotId,
                        sequenceNumber,
                        outputCount,
                        addedBytes,
                        removedBytes,
                        purgedRowCount,
                        baseSnapshotId,
                        inputIndexes,
                        baseManifestList);
    }

    /** Returns those of {@code headManifests} that the snapshot added, and that have live files. */
    public List<ManifestInfo> listOutputs(List<ManifestInfo> headManifests) {
        return listOutputs(headManifests, snapshotId);
    }

    /** Returns those of {@code baseManifests} that the snapshot replaced. */
    public List<ManifestInfo> listInputs(List<ManifestInfo> baseManifests) {
        List<ManifestInfo> sorted = sortManifests(baseManifests);
        BitSet inputs = BitSet.valueOf(Base64.getDecoder().decode(inputIndexes));
        return IntStream.range(0, sorted.size())
                .filter(inputs::get)
                .mapToObj(sorted::get)
                .toList();
    }

    /**
     * Returns the rewrite that replaces the outputs in {@code version} by the inputs, which keep their sequence numbers. It lacks
     * {@code removed_files}, and no later delete manifest is checked. Throws {@link IllegalStateException} if it would change rows.
     */
    public Rewrite createReversal(
            TableVersion version, List<ManifestInfo> baseManifests, List<ManifestInfo> headManifests, long lease) {
        List<ManifestInfo> outputs = listOutputs(headManifests);
        checkState(
                !outputs.isEmpty() && outputs.size() == outputCount,
                "another client has replaced a manifest of snapshot %s",
                snapshotId);
        Set<String> inputs = Rewrite.getLocations(listInputs(baseManifests));
        RewriteTask.Builder task = RewriteTask.newBuilder()
                .addAllInputs(outputs)
                .setPlannedSequenceNumber(version.lastSequenceNumber().value())
                .setMaxBaseSequenceNumber(lease);
        RewriteResult.Builder result = RewriteResult.newBuilder()
                .setIsReversal(true)
                .setAddedBytes(removedBytes)
                .setRemovedBytes(addedBytes)
                .setPurgedRowCount(-purgedRowCount);
        for (ManifestInfo manifest : sortManifests(baseManifests)) {
            boolean isInput = inputs.contains(manifest.getLocation());
            // A delete manifest that the snapshot dropped named no row of the inputs, and stays dropped.
            if (isInput && !manifest.getHoldsDeleteFiles()) {
                result.addLiveFiles(manifest);
            } else if (!isInput && manifest.getHoldsDeleteFiles() && hasLiveFiles(manifest)) {
                task.addDeleteManifests(manifest);
            }
        }
        Rewrite reversal = new Rewrite(
                version.uuid(), task.build(), result.build(), Rewrite.getLocations(task.getDeleteManifestsList()));
        checkState(
                reversal.hasChanges() && reversal.findValidationError().isEmpty(),
                "the inputs in %s have another row count than the outputs",
                baseManifestList);
        checkState(
                reversal.isApplicable(version, Rewrite.ManifestIndex.create(headManifests)),
                "another client has removed a delete manifest that snapshot %s applied",
                snapshotId);
        return reversal;
    }

    private static List<ManifestInfo> listOutputs(List<ManifestInfo> manifests, long snapshotId) {
        return manifests.stream()
                .filter(manifest -> manifest.getSnapshotId() == snapshotId && hasLiveFiles(manifest))
                .toList();
    }

    private static boolean hasLiveFiles(ManifestInfo manifest) {
        return ManifestCounts.countLiveFiles(manifest) > 0;
    }

    private static List<ManifestInfo> sortManifests(List<ManifestInfo> manifests) {
        return manifests.stream()
                .sorted(Comparator.comparing(ManifestInfo::getLocation))
                .toList();
    }

    public static long sumResults(List<Rewrite> rewrites, ToLongFunction<RewriteResult> counter) {
        return rewrites.stream().map(Rewrite::result).mapToLong(counter).sum();
    }
}

package io.epochsink.coordinator.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.FileIdentities;
import io.epochsink.protocol.v1.AdoptWatermark;
import io.epochsink.protocol.v1.AppendSlices;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.sources.options.SourceSpecs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Finds new slices of a job whose records another job saves to the same table. Slices are compared by name and identity, which
 * do not depend on how a job file spells a broker or a directory, and which the table keeps after a job is deleted. Files
 * are also compared under other names; see {@link NewFiles}.
 */
public final class RepeatedInput {
    private static final int MAX_LISTED_OFFSET_COUNT = 10;

    private final JobState job;
    private final Map<String, Slice> newSlicesByName = new HashMap<>();
    private final Map<String, ByteString> filePrefixes;
    /** Empty for another source, and for a record that must have the effect that it has in version 3. */
    private final Optional<NewFiles> newFiles;
    /** False for a record that must have the effect that it has in version 4. */
    private final boolean comparesAfterPrefix;

    public RepeatedInput(JobState job, Collection<Slice> newSlices, FileDetails fileDetails) {
        this(job, newSlices, fileDetails, /* comparesFiles= */ true, /* comparesAfterPrefix= */ true);
    }

    private RepeatedInput(
            JobState job,
            Collection<Slice> newSlices,
            FileDetails fileDetails,
            boolean comparesFiles,
            boolean comparesAfterPrefix) {
        this.job = job;
        this.comparesAfterPrefix = comparesAfterPrefix;
        filePrefixes = fileDetails.prefixes();
        if (hasComparableSlices(job.getSpec())) {
            newSlices.forEach(slice -> newSlicesByName.put(slice.getName(), slice));
            job.getSlicesList().forEach(slice -> newSlicesByName.remove(slice.getName()));
        }
        newFiles = comparesFiles && job.getSpec().getSource().getType().equals("jsonl")
                ? Optional.of(new NewFiles(job.getSpec(), newSlicesByName.values(), fileDetails))
                : Optional.empty();
    }

    /** An application chooses its own names and identities, which need only be unique in its job. */
    public static boolean hasComparableSlices(JobSpec spec) {
        return Set.of("kafka", "jsonl").contains(spec.getSource().getType());
    }

    /** Returns whether the two are distinct jobs of one table, of which neither names the other in {@code repeats_input_of}. */
    public static boolean needDistinctInput(JobSpec first, JobSpec second) {
        return hasComparableSlices(first)
                && first.getTable().equals(second.getTable())
                && !first.getName().equals(second.getName())
                && !first.getRepeatsInputOfList().contains(second.getName())
                && !second.getRepeatsInputOfList().contains(first.getName());
    }

    /** Returns the record that stops the job instead of {@code record}, if that appends a slice of another job in {@code state}. */
    static CoordinatorRecord replaceIfRepeated(ClusterState state, JobState job, CoordinatorRecord record) {
        if (!record.hasAppendSlices() || !FormatVersions.hasVersion(state, 3)) {
            return record;
        }
        AppendSlices appended = record.getAppendSlices();
        Map<String, Long> hashesByName = new HashMap<>();
        for (int index = 0; index < appended.getSlicesCount(); index++) {
            hashesByName.put(
                    appended.getSlices(index).getName(),
                    appended.getFirstLinesHashesOrDefault(job.getSlicesCount() + index, 0));
        }
        return new RepeatedInput(
                        job,
                        appended.getSlicesList(),
                        FileDetails.NONE,
                        FormatVersions.hasVersion(state, 4),
                        FormatVersions.hasVersion(state, 5))
                .findErrorOfExistingJobs(
                        Jobs.listJobs(state), selectNewHashes(job, appended.getFirstLinesHashesMap()), hashesByName)
                .map(error -> record.toBuilder().setFailJob(error).build())
                .orElse(record);
    }

    /** Returns the hashes of new files, and of files that were too short for a comparison. Both exist from state version 4. */
    public static Set<Long> selectNewHashes(JobState job, Map<Integer, Long> hashesByIndex) {
        return Set.copyOf(Maps.filterKeys(
                        hashesByIndex,
                        index -> index >= job.getSlicesCount()
                                || job.getFirstLinesHashesOrDefault(index, 0) == FileIdentities.SHORT_FILE_HASH)
                .values());
    }

    /** Returns the update that stops the job instead of {@code update}, if that continues it where another job in {@code state} has started. */
    static JobUpdate replaceIfSucceeded(ClusterState state, JobState job, JobUpdate update) {
        if (job.getAdopted() || !update.hasAdoptWatermark() || !FormatVersions.hasVersion(state, 3)) {
            return update;
        }
        AdoptWatermark adoption = update.getAdoptWatermark();
        SavedRanges own =
                new SavedRanges(adoption.getSlicesList(), adoption.getCheckpoint(), adoption.getFirstLinesHashesMap());
        return Jobs.listJobs(state).stream()
                .filter(other -> needDistinctInput(job.getSpec(), other.getSpec()))
                .flatMap(other -> own
                        .findSuccessorError(
                                job.getSpec(),
                                other.getSpec().getName(),
                                SavedRanges.ofRunningJob(other),
                                state.getFormatVersion())
                        .stream())
                .findFirst()
                .map(error -> update.toBuilder().setFailJob(error).build())
                .orElse(update);
    }

    /**
     * Returns, for each new file that only its first four lines can tell from a file of {@code jobs}, the name of that job. The
     * two files have the same name and the same first 4 KiB, which end inside the first line, and one has under four lines.
     */
    public Map<String, String> findUndecidedFiles(List<JobState> jobs, Map<String, Long> hashesByName) {
        Map<String, String> jobsByFile = new TreeMap<>();
        for (JobState other : Iterables.filter(jobs, other -> needDistinctInput(job.getSpec(), other.getSpec()))) {
            Optional<String> directory =
                    SourceSpecs.findDirectory(other.getSpec().getSource());
            for (int index = 0; index < other.getSlicesCount(); index++) {
                Slice slice = other.getSlices(index);
                if (FileIdentities.getPrefixLength(slice.getIdentity()) == FileIdentities.MAX_PREFIX_BYTES
                        && findNewSlice(slice).isPresent()
                        && findNewFile(directory, slice, Set.of()).isEmpty()
                        && (!hashesByName.containsKey(slice.getName())
                                || other.getFirstLinesHashesOrDefault(index, 0) == FileIdentities.SHORT_FILE_HASH)
                        && !sharesSlice(
                                other.getSlicesList(), other.getFirstLinesHashesMap(), unused -> Long.MAX_VALUE)) {
                    jobsByFile.put(slice.getName(), other.getSpec().getName());
                }
            }
        }
        return jobsByFile;
    }

    /**
     * Returns why the job must stop, if one of {@code jobs} reads its new input.
     *
     * @param firstLinesHashes those of the job's files that were not compared before
     * @param hashesByName those of the new files
     */
    public Optional<String> findErrorOfExistingJobs(
            List<JobState> jobs, Set<Long> firstLinesHashes, Map<String, Long> hashesByName) {
        for (JobState other : jobs) {
            if (!needDistinctInput(job.getSpec(), other.getSpec())) {
                continue;
            }
            Optional<String> directory =
                    SourceSpecs.findDirectory(other.getSpec().getSource());
            Optional<Slice> repeated = IntStream.range(0, other.getSlicesCount())
                    .filter(index -> {
                        Slice slice = other.getSlices(index);
                        return (findNewSlice(slice).isPresent()
                                        && !mayBeCommonHeader(slice)
                                        && !differAfterPrefix(
                                                slice,
                                                hashesByName.getOrDefault(slice.getName(), 0L),
                                                other.getFirstLinesHashesOrDefault(index, 0)))
                                || findNewFile(directory, slice, firstLinesHashes)
                                        .isPresent();
                    })
                    .mapToObj(other::getSlices)
                    .findFirst()
                    .or(() -> findByFirstLines(other, firstLinesHashes));
            if (repeated.isPresent()
                    && !sharesSlice(other.getSlicesList(), other.getFirstLinesHashesMap(), index -> Long.MAX_VALUE)) {
                return Optional.of(
                        "Job %1$s already writes %2$s to table %3$s, so each record would be saved twice. Delete this job with --retire, and change that one with job update. If both should save a row for each record, set repeats_input_of: [%1$s], and resume this job"
                                .formatted(
                                        other.getSpec().getName(),
                                        repeated.get().getName(),
                                        job.getSpec().getTable()));
            }
        }
        return Optional.empty();
    }

    /**
     * The table has the records of {@code slices} up to {@code checkpoint}, from the deleted job {@code name}. Different hashes
     * do not prove that a file is another one, since its unsaved lines may have been repaired after the deletion.
     *
     * @param savedHashes the hashes of the first lines of {@code slices}, by index
     * @param newHashes those of the new files
     */
    public Optional<String> findErrorOfDeletedJob(
            String name,
            List<Slice> slices,
            Checkpoint checkpoint,
            Map<Integer, Long> savedHashes,
            Set<Long> newHashes) {
        List<Slice> savedSlices = slices.subList(0, Math.min(slices.size(), checkpoint.getEndOffsetsCount()));
        List<String> endOffsets = new ArrayList<>();
        for (int index = 0; index < savedSlices.size(); index++) {
            Slice saved = savedSlices.get(index);
            long endOffset = checkpoint.getEndOffsets(index);
            long hash = savedHashes.getOrDefault(index, FileIdentities.SHORT_FILE_HASH);
            if ((hash != FileIdentities.SHORT_FILE_HASH
                            && newHashes.contains(hash)
                            && endOffset > saved.getStartOffset())
                    || findNewSlice(saved)
                            .or(() -> newFiles.flatMap(files -> files.findGzipForm(saved)))
                            .or(() -> findNewFile(Optional.empty(), saved, newHashes))
                            .filter(slice -> overlaps(slice, saved, endOffset))
                            .isPresent()) {
                endOffsets.add(saved.getName() + ": " + endOffset);
            }
        }
        if (endOffsets.isEmpty()
                || job.getSpec().getRepeatsInputOfList().contains(name)
                || sharesSlice(savedSlices, savedHashes, checkpoint::getEndOffsets)) {
            return Optional.empty();
        }
        return Optional.of(
                "The deleted job %1$s has saved this input to table %2$s, up to the offsets {%3$s%4$s}, so those records would be saved twice. Delete this job with --retire, and submit it under the name %1$s to continue there. To save them again, set repeats_input_of: [%1$s], and resume this job"
                        .formatted(
                                name,
                                job.getSpec().getTable(),
                                String.join(", ", Iterables.limit(endOffsets, MAX_LISTED_OFFSET_COUNT)),
                                endOffsets.size() > MAX_LISTED_OFFSET_COUNT ? ", ..." : ""));
    }

    private static Optional<Slice> findByFirstLines(JobState other, Set<Long> hashes) {
        return IntStream.range(0, other.getSlicesCount())
                .filter(index -> {
                    long hash = other.getFirstLinesHashesOrDefault(index, FileIdentities.SHORT_FILE_HASH);
                    return hash != FileIdentities.SHORT_FILE_HASH && hashes.contains(hash);
                })
                .mapToObj(other::getSlices)
                .findFirst();
    }

    private Optional<Slice> findNewSlice(Slice other) {
        ByteString prefix = filePrefixes.get(other.getName());
        return Optional.ofNullable(newSlicesByName.get(other.getName()))
                .filter(slice -> slice.getIdentity().equals(other.getIdentity())
                        || (prefix != null && FileIdentities.hasIdentity(prefix, other.getIdentity())));
    }

    private Optional<Slice> findNewFile(Optional<String> directory, Slice other, Set<Long> newHashes) {
        return newFiles.flatMap(files -> directory
                .flatMap(path -> files.findByPath(path, other))
                .or(() -> files.findByContent(other, !newHashes.isEmpty())));
    }

    /** The producers of two directories can start today's file with the same line. That must not stop a running job. */
    private boolean mayBeCommonHeader(Slice other) {
        return job.getSlicesCount() > 0 && hasShortPrefix(other);
    }

    static boolean hasShortPrefix(Slice slice) {
        int prefixLength = FileIdentities.getPrefixLength(slice.getIdentity());
        return prefixLength > 0 && prefixLength < FileIdentities.MAX_PREFIX_BYTES;
    }

    /** Two jobs that an earlier release has let share their input keep running when it gains a slice. */
    private boolean sharesSlice(
            List<Slice> otherSlices, Map<Integer, Long> otherHashes, IntToLongFunction getEndOffset) {
        Map<String, Integer> indexesByName = Maps.uniqueIndex(
                IntStream.range(0, job.getSlicesCount()).iterator(),
                index -> job.getSlices(index).getName());
        return IntStream.range(0, otherSlices.size()).anyMatch(index -> {
            Slice other = otherSlices.get(index);
            Integer ownIndex = indexesByName.get(other.getName());
            return ownIndex != null
                    && job.getSlices(ownIndex).getIdentity().equals(other.getIdentity())
                    && !(newFiles.isPresent() && mayBeCommonHeader(other))
                    && !differAfterPrefix(
                            other, job.getFirstLinesHashesOrDefault(ownIndex, 0), otherHashes.getOrDefault(index, 0L))
                    && overlaps(job.getSlices(ownIndex), other, getEndOffset.applyAsLong(index));
        });
    }

    private boolean differAfterPrefix(Slice slice, long ownHash, long otherHash) {
        return comparesAfterPrefix && FileIdentities.differAfterPrefix(slice.getIdentity(), ownHash, otherHash);
    }

    private static boolean overlaps(Slice own, Slice other, long otherEndOffset) {
        return Math.max(own.getStartOffset(), other.getStartOffset()) < otherEndOffset;
    }
}

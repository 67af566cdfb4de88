package io.epochsink.coordinator.job.membership;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.state.FileDetails;
import io.epochsink.coordinator.state.RepeatedInput;
import io.epochsink.protocol.FileIdentities;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.SliceLists;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.AppendSlices;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.table.api.JobPosition;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;

/** The slices that writers have named and that the replicated state lacks. Recording them ends the round. */
public final class DiscoveredSlices {
    private static final int MAX_PATH_LENGTH = 4_096;

    public final SiblingJobs siblingJobs;
    private final JobContext context;
    private final LostOffsetCheck lostOffsets;
    private final Map<String, ByteString> filePrefixes = new HashMap<>();
    private final Map<String, ByteString> decompressedPrefixes = new HashMap<>();
    private final Map<String, Slice> slicesByName = new LinkedHashMap<>();
    private final Map<String, String> linkTargets = new HashMap<>();
    private final FileDetails fileDetails = new FileDetails(filePrefixes, decompressedPrefixes, linkTargets);
    private final Map<String, Long> firstLinesHashes = new HashMap<>();
    /** The number of the job's slices with which the writer has compared the pending ones, if it has named it. */
    private OptionalInt knownSliceCount = OptionalInt.empty();

    /** Why a file of the latest listing was left out, and when. A writer sends no listing once the file is removed. */
    private Optional<String> undecidedFileError = Optional.empty();

    private long undecidedFileNanos;

    DiscoveredSlices(JobContext context) {
        this.context = context;
        siblingJobs = new SiblingJobs(context);
        lostOffsets = new LostOffsetCheck(context);
    }

    public Optional<String> findValidationError(AddSlices message) {
        JobState job = context.getJob();
        if (!message.getJobUuid().equals(job.getUuid()) || job.getSpec().getFixedSliceCount() > 0) {
            return Optional.of("AddSlices needs the job's UUID, and a job without a fixed number of slices");
        }
        return message.getSlicesList().stream().allMatch(DiscoveredSlices::isValidSlice)
                ? Optional.empty()
                : Optional.of(
                        "A slice needs a name, a start_fingerprint and a start_offset below 2^63, and texts of at most "
                                + Limits.MAX_TEXT_LENGTH + " characters");
    }

    public void addSlices(AddSlices message) {
        if (message.hasSource()
                && !message.getSource().equals(context.getJob().getSpec().getSource())) {
            // An update has replaced the options that selected these slices and their start offsets.
            return;
        }
        if (message.hasKnownSliceCount()) {
            // A file that was renamed between two listings must not be recorded under both names.
            clearListing();
            knownSliceCount = OptionalInt.of(message.getKnownSliceCount());
        }
        // One slice beyond the limit is enough to fail the job.
        message.getSlicesList().stream()
                .takeWhile(slice -> slicesByName.size() <= Limits.MAX_SLICES_PER_JOB)
                .forEach(slice -> slicesByName.putIfAbsent(slice.getName(), slice));
        copyPrefixes(message.getFilePrefixesMap(), filePrefixes);
        copyPrefixes(message.getDecompressedPrefixesMap(), decompressedPrefixes);
        message.getLinkTargetsMap().forEach((name, target) -> {
            if (slicesByName.containsKey(name) && target.length() <= MAX_PATH_LENGTH) {
                linkTargets.put(name, target);
            }
        });
        message.getFirstLinesHashesMap().forEach((name, hash) -> {
            if (slicesByName.containsKey(name)) {
                firstLinesHashes.put(name, hash);
            }
        });
        context.alarm.wakeNow();
    }

    /** Proposes the slices, or the job's failure if they exceed a limit, are another job's or skip lost records. Returns false if none can be proposed now. */
    public boolean proposeSlices(RoundId round) {
        if (knownSliceCount.isPresent()
                && knownSliceCount.getAsInt() != context.getJob().getSlicesCount()) {
            clearListing();
        }
        if (!slicesByName.isEmpty()) {
            context.getJob().getSlicesList().forEach(slice -> slicesByName.remove(slice.getName()));
            removeUndecidedFiles();
            filePrefixes.keySet().retainAll(slicesByName.keySet());
            decompressedPrefixes.keySet().retainAll(slicesByName.keySet());
            linkTargets.keySet().retainAll(slicesByName.keySet());
            firstLinesHashes.keySet().retainAll(slicesByName.keySet());
        }
        if (slicesByName.isEmpty()) {
            return false;
        }
        Optional<SortedMap<String, JobPosition>> deletedJobs =
                RepeatedInput.hasComparableSlices(context.getJob().getSpec())
                        ? siblingJobs.pollDeletedJobs()
                        : Optional.of(Collections.emptySortedMap());
        if (!lostOffsets.pollLedger(slicesByName.values()) || deletedJobs.isEmpty()) {
            return false;
        }
        CoordinatorRecord.Builder record = CoordinatorRecord.newBuilder();
        SliceLists.findExceededLimit(Iterables.concat(context.getJob().getSlicesList(), slicesByName.values()))
                .or(() -> findRepeatedInput(deletedJobs.get()))
                .or(() -> lostOffsets.findGapError(slicesByName.values()))
                .ifPresentOrElse(record::setFailJob, () -> record.setAppendSlices(createAppendSlices()));
        context.proposeRecord(round, record);
        return true;
    }

    public void clearSlices() {
        clearListing();
        lostOffsets.clearResult();
    }

    /** Returns why slices wait, if a read of the table has failed. */
    public Optional<String> findError() {
        return siblingJobs.findError().or(lostOffsets::findReadError).filter(error -> !slicesByName.isEmpty());
    }

    public Optional<String> findUndecidedFileError() {
        return undecidedFileError.filter(
                error -> context.loop.getElapsed(undecidedFileNanos).compareTo(Limits.MAX_END_SAMPLE_AGE) < 0);
    }

    private void copyPrefixes(Map<String, ByteString> source, Map<String, ByteString> destination) {
        source.forEach((name, prefix) -> {
            if (slicesByName.containsKey(name) && prefix.size() <= FileIdentities.MAX_PREFIX_BYTES) {
                destination.put(name, prefix);
            }
        });
    }

    /** The writer names such a file again after each listing, and holds the saved-through time meanwhile. */
    private void removeUndecidedFiles() {
        undecidedFileError = Optional.empty();
        undecidedFileNanos = context.loop.getNanoTime();
        new RepeatedInput(context.getJob(), slicesByName.values(), fileDetails)
                .findUndecidedFiles(siblingJobs.getExistingJobs(), firstLinesHashes)
                .forEach((file, otherJob) -> {
                    slicesByName.remove(file);
                    undecidedFileError = Optional.of(
                            "File %1$s has the name and the first 4 KiB of a file of job %2$s, so it is not read until both have four lines. If it is no copy, rename it, or set repeats_input_of: [%2$s]"
                                    .formatted(file, otherJob));
                });
    }

    /** A file is recorded with its hash, because one without a hash is exempt from the comparison in {@link FirstLinesHashes}. */
    private AppendSlices.Builder createAppendSlices() {
        AppendSlices.Builder record = AppendSlices.newBuilder();
        slicesByName.forEach((name, slice) -> {
            if (context.getStateVersion() >= 4
                    && (filePrefixes.containsKey(name) || firstLinesHashes.containsKey(name))) {
                record.putFirstLinesHashes(
                        context.getJob().getSlicesCount() + record.getSlicesCount(),
                        firstLinesHashes.getOrDefault(name, FileIdentities.SHORT_FILE_HASH));
            }
            record.addSlices(slice);
        });
        return record;
    }

    private void clearListing() {
        slicesByName.clear();
        filePrefixes.clear();
        decompressedPrefixes.clear();
        linkTargets.clear();
        firstLinesHashes.clear();
        knownSliceCount = OptionalInt.empty();
    }

    private Optional<String> findRepeatedInput(SortedMap<String, JobPosition> deletedJobs) {
        RepeatedInput input = new RepeatedInput(context.getJob(), slicesByName.values(), fileDetails);
        Set<Long> hashes = Set.copyOf(firstLinesHashes.values());
        return input.findErrorOfExistingJobs(siblingJobs.getExistingJobs(), hashes, firstLinesHashes)
                .or(() -> deletedJobs.entrySet().stream()
                        .flatMap(job -> input
                                .findErrorOfDeletedJob(
                                        job.getKey(),
                                        job.getValue().slices(),
                                        job.getValue().checkpoint(),
                                        job.getValue().firstLinesHashes(),
                                        hashes)
                                .stream())
                        .findFirst());
    }

    private static boolean isValidSlice(Slice slice) {
        return !slice.getName().isEmpty()
                && slice.getName().length() <= Limits.MAX_TEXT_LENGTH
                && slice.getIdentity().length() <= Limits.MAX_TEXT_LENGTH
                && slice.getStartOffset() >= 0
                && slice.getStartFingerprint() >= 0;
    }
}

package io.epochsink.coordinator.job.context;

import io.epochsink.protocol.PathEvidence;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.SourceSpecs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which of a job's mappings have given a value. It lasts for one term, and an update of the job starts another. */
public final class MappingMatches {
    private final BitSet reportedIndexes = new BitSet();
    private final BitSet evidenceBits = new BitSet();
    private boolean hasRecords;

    /** A writer of release 0.5.0 does not report which paths exist, so its records refute none. */
    private boolean hasRecordsOfEarlierRelease;

    private @Nullable FormatOptions format;

    public void addReport(Report report) {
        if (report.hasMatchedMappings()) {
            hasRecords = true;
            reportedIndexes.or(BitSet.valueOf(report.getMatchedMappings().toByteArray()));
            evidenceBits.or(BitSet.valueOf(report.getFoundMappings().toByteArray()));
            hasRecordsOfEarlierRelease |= !report.hasFoundMappings();
        }
    }

    /** Returns {@code epoch}, with all matches if {@code job} lacks one of them. */
    public PreparedEpoch addMatches(PreparedEpoch epoch, JobState job) {
        Map<String, String> matches = reportedIndexes.isEmpty() ? job.getMatchedMappingsMap() : listMatches(job);
        PreparedEpoch.Builder result = epoch.toBuilder();
        if (!matches.equals(job.getMatchedMappingsMap())) {
            result.putAllMatchedMappings(matches);
        }
        Map<String, String> found = listUnconfirmedPaths(job, index -> isFound(job, index));
        if (!found.equals(job.getFoundMappingsMap())) {
            result.putAllFoundMappings(found);
        }
        Map<String, String> hidden = listUnconfirmedPaths(
                job,
                index -> countHiddenNames(job, index) > 0,
                (mapping, index) ->
                        PathEvidence.formatHiddenPath(mapping.formatSource(), countHiddenNames(job, index)));
        if (!hidden.equals(job.getHiddenMappingsMap())) {
            result.putAllHiddenMappings(hidden);
        }
        return result.build();
    }

    /** Returns why the rows of {@code reports}, which {@link #addReport} has taken, must not be saved. */
    public Optional<String> findError(JobState job, Collection<Report> reports) {
        if (reports.stream().allMatch(report -> report.getFilesCount() == 0 && report.getInlineRowsCount() == 0)) {
            return Optional.empty();
        }
        return listUnconfirmedPaths(job, index -> isRefuted(job, index)).entrySet().stream()
                .findFirst()
                .map(mapping ->
                        "source.mapping.%s: none of the first records has %s, so they were not saved. Correct the path, or write %1$s: {from: %2$s, optional: true}, with job update; then run job resume"
                                .formatted(mapping.getKey(), mapping.getValue()));
    }

    /** Returns, by column, the paths of the unconfirmed mappings whose index passes {@code filter}. */
    private Map<String, String> listUnconfirmedPaths(JobState job, IntPredicate filter) {
        return listUnconfirmedPaths(job, filter, (mapping, index) -> mapping.formatSource());
    }

    private Map<String, String> listUnconfirmedPaths(
            JobState job, IntPredicate filter, BiFunction<ColumnMapping, Integer, String> formatter) {
        List<String> columns = job.getSpec().getUnconfirmedMappingsList();
        List<ColumnMapping> mappings =
                columns.isEmpty() ? List.of() : getFormat(job).mappings();
        Map<String, String> paths = new TreeMap<>();
        IntStream.range(0, mappings.size())
                .filter(index -> columns.contains(mappings.get(index).column()))
                .filter(filter)
                .forEach(index -> paths.put(mappings.get(index).column(), formatter.apply(mappings.get(index), index)));
        return paths;
    }

    private boolean isFound(JobState job, int index) {
        ColumnMapping mapping = getFormat(job).mappings().get(index);
        return hasRecordsOfEarlierRelease
                || evidenceBits.get(PathEvidence.FOUND.getBitIndex(index))
                || mapping.formatSource().equals(job.getFoundMappingsMap().get(mapping.column()));
    }

    /** Returns how many names of the path follow the deepest null on it, or 0 if no record has had one. */
    private int countHiddenNames(JobState job, int index) {
        ColumnMapping mapping = getFormat(job).mappings().get(index);
        String storedPath = job.getHiddenMappingsMap().get(mapping.column());
        for (int count = 1; count <= PathEvidence.MAX_REMAINING_NAME_COUNT; count++) {
            if (evidenceBits.get(PathEvidence.HIDDEN.getBitIndex(index, count))
                    || (storedPath != null
                            && storedPath.equals(PathEvidence.formatHiddenPath(mapping.formatSource(), count)))) {
                return count;
            }
        }
        return 0;
    }

    private boolean isRefuted(JobState job, int index) {
        if (isFound(job, index)) {
            return false;
        }
        int hiddenNameCount = countHiddenNames(job, index);
        BitSet withStoredNull = (BitSet) evidenceBits.clone();
        if (hiddenNameCount > 0) {
            withStoredNull.set(PathEvidence.HIDDEN.getBitIndex(index, hiddenNameCount));
        }
        return PathEvidence.isRefuted(withStoredNull, index);
    }

    public void populateStatus(JobState job, JobStatus.Builder status) {
        if (!hasRecords || job.getSpec().getSource().getType().isEmpty()) {
            return;
        }
        Map<String, String> matches = listMatches(job);
        List<String> warnings = new ArrayList<>();
        for (ColumnMapping mapping : getFormat(job).mappings()) {
            if (matches.containsKey(mapping.column())) {
                continue;
            }
            status.addUnmatchedMappings(mapping.column());
            if (getFormat(job).lacksSchema(mapping)
                    && !job.getSpec().getOptionalMappingsList().contains(mapping.column())) {
                warnings.add(
                        "Column %s is null, because no record has had a value at %s; correct source.mapping, or mark it optional"
                                .formatted(mapping.column(), mapping.formatSource()));
            }
        }
        // A rare field delays no record, so it is no Blocker: metrics and health checks read those.
        if (status.getBlockersCount() == 0) {
            status.setBlockedBy(String.join(". ", warnings));
        }
    }

    private Map<String, String> listMatches(JobState job) {
        Map<String, String> matches = new TreeMap<>();
        List<ColumnMapping> mappings = getFormat(job).mappings();
        for (int index = 0; index < mappings.size(); index++) {
            ColumnMapping mapping = mappings.get(index);
            if (reportedIndexes.get(index)
                    || mapping.formatSource().equals(job.getMatchedMappingsMap().get(mapping.column()))) {
                matches.put(mapping.column(), mapping.formatSource());
            }
        }
        return matches;
    }

    private FormatOptions getFormat(JobState job) {
        if (format == null) {
            format = SourceSpecs.parseOptions(job.getSpec().getSource()).format();
        }
        return format;
    }
}

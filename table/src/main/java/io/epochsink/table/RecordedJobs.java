package io.epochsink.table;

import com.google.common.collect.Multimaps;
import io.epochsink.table.api.JobRecords;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.JobRecord;
import io.epochsink.table.metadata.RegisteredJobs;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Compares job records with a version of their table. {@code records} may lack those of {@code skippedJobs}. */
record RecordedJobs(Collection<JobRecord> records, String catalogId, Set<String> skippedJobs) implements JobRecords {
    RecordedJobs(Collection<JobRecord> records, String catalogId) {
        this(records, catalogId, Set.of());
    }

    /** A job that counts in the table's times is not lost, whatever its records say. */
    static Set<String> listCountedJobs(LoadedTable table) {
        return table.getJobNames().stream().filter(job -> !table.isRetired(job)).collect(Collectors.toSet());
    }

    @Override
    public boolean coversView(TableView view) {
        return listCountedJobs((LoadedTable) view).containsAll(skippedJobs);
    }

    /** Only the last generation of a name counts: a lost job may have been submitted again, and that watermark removed. */
    @Override
    public Map<String, String> listLostJobs(TableView view) {
        LoadedTable table = (LoadedTable) view;
        Predicate<String> isRegistered = RegisteredJobs.readFrom(table.getMetadata());
        Collection<String> jobNames = table.getJobNames();
        Map<String, String> uuidsByJob = new TreeMap<>();
        Multimaps.index(listOwnRecords(table), JobRecord::job).asMap().forEach((job, history) -> {
            long lastGeneration =
                    history.stream().mapToLong(JobRecord::generation).max().orElseThrow();
            history.stream()
                    .filter(record -> record.generation() == lastGeneration)
                    .filter(record -> jobNames.contains(job)
                            ? followsRetirement(table, record)
                            : !isRegistered.test(record.jobUuid()) && !isRegistered.test(computeSuccessorUuid(record)))
                    .findFirst()
                    .ifPresent(record -> uuidsByJob.put(job, computeSuccessorUuid(record)));
        });
        return uuidsByJob;
    }

    /** Omits the records of a copy in another catalog. */
    List<JobRecord> listOwnRecords(LoadedTable table) {
        Predicate<String> isOwnCatalog = readOwnCatalogs(table, catalogId);
        return records.stream()
                .filter(record ->
                        record.identity().tableUuid().equals(table.getMetadata().uuid()))
                .filter(record -> isOwnCatalog.test(record.identity().catalogId()))
                .toList();
    }

    /** Returns a test of whether {@code table} has been in a catalog, whose address a restore may have changed to {@code catalogId}. */
    static Predicate<String> readOwnCatalogs(LoadedTable table, String catalogId) {
        Map<String, String> properties = table.getMetadata().properties();
        return properties.containsKey(TableVersion.OWNER_CATALOG_PROPERTY)
                ? TableVersion.listCatalogs(properties, catalogId)::contains
                : id -> true;
    }

    private static boolean followsRetirement(LoadedTable table, JobRecord record) {
        return table.isRetired(record.job())
                && table.findSourceTime(record.job()).orElseThrow().generation()
                        <= record.event().sourceTimeGeneration();
    }

    /** It depends only on the lost job, so a later committer recognizes the removal of the new watermark. */
    private static String computeSuccessorUuid(JobRecord record) {
        return UUID.nameUUIDFromBytes(record.jobUuid().getBytes(StandardCharsets.UTF_8))
                .toString();
    }
}

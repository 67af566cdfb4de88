package io.epochsink.table;

import static java.util.Objects.requireNonNull;

import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitIntent.JobDeadLetters;
import io.epochsink.table.api.CommitIntent.JobEpochs;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.LostReferences;
import io.epochsink.table.api.RequestFormat;
import io.epochsink.table.api.RequestFormat.DeadLetterSelection;
import io.epochsink.table.api.RequestLog;
import io.epochsink.table.api.RequestOptions;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.SnapshotChain;
import io.epochsink.table.commit.EpochAppender;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.ReplayAppender;
import io.epochsink.table.commit.RequestAppender;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.commit.SpecFences;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.deadletter.DeadLetterAppender;
import io.epochsink.table.definition.SchemaEvolution;
import io.epochsink.table.maintenance.MetadataFiles;
import io.epochsink.table.maintenance.RewriteFiles;
import io.epochsink.table.maintenance.SharedResources;
import io.epochsink.table.metadata.ColumnHistory;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.JsonProperties;
import io.epochsink.table.v1.ManifestInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;
import org.jspecify.annotations.Nullable;

/** Writes one request as Iceberg's snapshots, manifest lists and properties. */
final class IcebergRequestFormat implements RequestFormat {
    /** What the requests of one table share. */
    record Services(
            TableClient client, ReplayAppender replays, DeadLetterAppender deadLetters, SharedResources resources) {}

    private final Services services;
    private final LoadedTable base;
    private final RequestOptions options;
    private @Nullable RequestBuilder builder;

    IcebergRequestFormat(Services services, LoadedTable base, RequestOptions options) {
        this.options = options;
        this.services = services;
        this.base = base;
    }

    @Override
    public SnapshotChain startRequest() {
        builder = EpochAppender.selectTableTimes(services.client().startRequest(base), options.hasTableTimes());
        builder.setDeletedDeadLetters(options.deletedDeadLetterCounts());
        return builder.getChain();
    }

    @Override
    public SnapshotChain startChange(TableRequest request) {
        builder = new RequestAppender(services.client(), services.replays(), base, options.hasTableTimes())
                .applyChange(request);
        builder.setDeletedDeadLetters(options.deletedDeadLetterCounts());
        return builder.getChain();
    }

    @Override
    public void checkEpochFiles(JobEpochs job) {
        EpochAppender.checkEpochFiles(base, job);
    }

    @Override
    public void appendEpochs(List<JobEpochs> jobs, int index) {
        EpochAppender.appendEpochs(getBuilder(), jobs, index);
        recordColumnNames();
    }

    @Override
    public void registerJob(String job) {
        EpochAppender.registerJob(getBuilder(), job);
    }

    @Override
    public void closeJob(String job) {
        EpochAppender.closeJob(getBuilder(), job);
    }

    @Override
    public void appendFence(Map<String, String> uuidsByJob) {
        EpochAppender.appendFence(getBuilder(), uuidsByJob);
        recordColumnNames();
    }

    @Override
    public void checkSchemaUnion(List<String> schemasJson) {
        var unused = evolveTable(schemasJson);
    }

    @Override
    public void setSchemaUnion(List<String> schemasJson) {
        getBuilder().setSchema(evolveTable(schemasJson));
    }

    @Override
    public void setRequestLog(RequestLog log) {
        getBuilder().setProperty(RequestLog.PROPERTY, JsonProperties.formatValue(log));
    }

    @Override
    public DeadLetterBacklog readBacklog(JobDeadLetters job) {
        return services.deadLetters().readBacklog(job);
    }

    @Override
    public boolean mayHaveUncountedRows(JobDeadLetters job) {
        return DeadLetterAppender.mayHaveUncountedRows(base, job);
    }

    @Override
    public void appendDeadLetters(List<DeadLetterSelection> selections) {
        services.deadLetters().appendDeadLetters(getBuilder(), selections);
    }

    @Override
    public void appendRewrites(List<Rewrite> rewrites, List<ManifestInfo> outputs, Set<String> inputLocations) {
        RewriteFiles.appendRewrites(getBuilder(), rewrites, outputs, inputLocations);
    }

    @Override
    public void setLostReferences(LostReferences record) {
        getBuilder().setProperty(LostReferences.PROPERTY, JsonProperties.formatValue(record));
    }

    @Override
    public Set<Integer> listUnusedSpecIds() {
        return SpecFences.listUnusedSpecIds(getBuilder());
    }

    @Override
    public void appendSpecFence(Set<Integer> specIds) {
        SpecFences.appendFence(getBuilder(), services.resources().storage(), specIds);
    }

    @Override
    public void addGuardTag() {
        getBuilder().addGuardTag();
    }

    @Override
    public Optional<String> restoreReference(CommitIntent.RestoreReference intent) {
        try {
            getBuilder()
                    .restoreReference(
                            MetadataFiles.readReference(services.resources().storage(), base, intent));
            return Optional.empty();
        } catch (NotFoundException | DamagedFileException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public BuildResult finishRequest() {
        if (options.recordsDeadLetterEpochs()) {
            getBuilder().recordDeadLetterEpochs();
        }
        BuildResult result = getBuilder().buildRequest(services.resources().uploader());
        StoreVerifier.checkMount(services.resources().storage(), base);
        StoreVerifier.checkEmptyTable(services.client(), services.resources().storage(), base);
        return result;
    }

    private TableMetadata evolveTable(List<String> schemasJson) {
        return SchemaEvolution.evolveTable(base.getName(), base.getMetadata(), schemasJson);
    }

    /** So the names under which a row is saved are stored no later than the row. */
    private void recordColumnNames() {
        base.findChangedColumnHistory().ifPresent(json -> getBuilder().setProperty(ColumnHistory.PROPERTY, json));
    }

    private RequestBuilder getBuilder() {
        return requireNonNull(builder, "No request was started");
    }
}

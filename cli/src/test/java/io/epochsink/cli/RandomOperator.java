package io.epochsink.cli;

import static io.epochsink.cli.EmbeddedCluster.waitUntilEmpty;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.tablesim.api.TableSimClient.FaultHandle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * Applies random procedures of the manual to one table, and follows the advice of each failure. It also submits jobs that
 * would repeat or skip records unless they are stopped. The seed determines the procedures, but not the threads' timing.
 */
final class RandomOperator implements AutoCloseable {
    private static final TableIdentifier TABLE = TableIdentifier.of("db", "events");
    private static final TableIdentifier DEAD_LETTERS = TableIdentifier.of("db", "events_dead_letters");
    private static final String EARLIEST = "earliest";
    private static final int MAX_REPAIR_COUNT = 8;
    private static final Pattern PROPOSED_OFFSETS = Pattern.compile("offsets:? (\\{[^}]*})");
    private static final Pattern PROPOSED_NAME = Pattern.compile("the name (j\\d+)");
    private static final Pattern RESTORE_FAILURE =
            Pattern.compile("lacks saved epoch|was dropped or recreated|digests differ");
    private static final Pattern ACCEPTANCE = Pattern.compile("accept-rollback (\\S+) (-?\\d+)");

    private enum Step {
        SEND_RECORDS,
        REPLAY,
        DELAY_REPLAY,
        RESTART,
        LOSE_COORDINATOR_STATE,
        SWAP_COORDINATOR_STATE,
        START_SUCCESSOR,
        RESUBMIT_JOB,
        RESTART_FROM_BEGINNING,
        RESTORE_CATALOG,
        UNDO_ROLLBACK,
        ACCEPT_ROLLBACK,
        REPLACE_ROLLED_BACK_JOBS,
        ROLL_BACK_DEAD_LETTERS
    }

    /** Three seeds of four use one of these lists, and the fourth a random one. Few kinds of step combine more often. */
    private static final List<List<Step>> STEP_LISTS = List.of(
            List.of(Step.RESTORE_CATALOG, Step.START_SUCCESSOR, Step.LOSE_COORDINATOR_STATE, Step.DELAY_REPLAY),
            List.of(Step.REPLACE_ROLLED_BACK_JOBS, Step.ACCEPT_ROLLBACK, Step.RESUBMIT_JOB, Step.REPLAY),
            List.of(Step.RESTART_FROM_BEGINNING, Step.REPLAY, Step.RESTORE_CATALOG, Step.ROLL_BACK_DEAD_LETTERS));

    /** A target of rollbacks and restores. Of the first {@code recordCount} records, it must have {@code ids}. */
    private record Backup(
            int step, long snapshotId, String metadata, String deadLetterMetadata, int recordCount, Set<Integer> ids) {}

    /** A topic, and the jobs that have read it since its creation. The last one is the current job. */
    private record Input(TestTopic topic, List<String> jobs) {
        String getCurrentJob() {
            return jobs.get(jobs.size() - 1);
        }
    }

    private final long seed;
    private final Random random;
    private final EmbeddedCluster cluster;
    private final KafkaBroker broker;
    private final Path directory;
    private final Consumer<String> trace;
    private final RowModel model = new RowModel();
    private final List<Input> inputs = new ArrayList<>();
    private final List<Backup> backups = new ArrayList<>();
    private final Map<String, String> startsByJob = new HashMap<>();
    private final Set<String> allJobs = new LinkedHashSet<>();
    private int stepNumber;
    private List<Step> steps = List.of();
    private int firstRestorableStep;
    private int lastRewindStep;
    private boolean waitsForFailures;
    private int columnCount = 1;

    RandomOperator(long seed, EmbeddedCluster cluster, KafkaBroker broker, Path directory, Consumer<String> trace) {
        this.seed = seed;
        // The first values of consecutive seeds are correlated.
        random = new Random(new Random(seed).nextLong());
        this.cluster = cluster;
        this.broker = broker;
        this.directory = directory;
        this.trace = trace;
    }

    void runSteps(int stepCount) throws Exception {
        cluster.startProcesses();
        for (int count = 1 + random.nextInt(2); count > 0; count--) {
            Input input = new Input(new TestTopic("s" + seed + "t" + count, broker, model), new ArrayList<>());
            inputs.add(input);
            sendRecords(input);
            startNewJob(input, EARLIEST);
        }
        backups.add(new Backup(-1, SnapshotUtil.oldestAncestor(loadTable()).snapshotId(), "", "", 0, Set.of()));
        finishStep();
        steps = chooseSteps();
        for (stepNumber = 1; stepNumber <= stepCount; stepNumber++) {
            runStep(chooseElement(steps), chooseElement(inputs));
            finishStep();
        }
        trace.accept("Final replay");
        replayDeadLetters();
    }

    @Override
    public void close() {
        inputs.forEach(input -> input.topic().close());
    }

    private List<Step> chooseSteps() {
        int index = Math.floorMod(seed, STEP_LISTS.size() + 1);
        if (index < STEP_LISTS.size()) {
            return STEP_LISTS.get(index);
        }
        List<Step> all = new ArrayList<>(List.of(Step.values()));
        Collections.shuffle(all, random);
        return all.subList(0, 4 + random.nextInt(all.size() - 3));
    }

    private void runStep(Step step, Input input) throws Exception {
        trace.accept("%d. %s, %s".formatted(stepNumber, step, input.topic().name));
        switch (step) {
            case SEND_RECORDS -> sendRecords(input);
            case REPLAY -> replayDeadLetters();
            case DELAY_REPLAY -> delayReplay(input);
            case RESTART -> {
                sendRecords(input);
                Thread.sleep(random.nextInt(200));
                cluster.stopProcesses();
                cluster.startProcesses();
            }
            case LOSE_COORDINATOR_STATE -> {
                cluster.stopProcesses();
                cluster.deleteCoordinatorState();
                cluster.startProcesses();
                for (Input each : inputs) {
                    if (random.nextBoolean()) {
                        submitJob(each, each.getCurrentJob());
                    } else {
                        startSuccessor(each);
                    }
                }
            }
            case SWAP_COORDINATOR_STATE -> swapCoordinatorState();
            case START_SUCCESSOR -> {
                deleteJob(input, random.nextBoolean());
                startSuccessor(input);
            }
            case RESUBMIT_JOB -> {
                sendRecords(input);
                deleteJob(input, random.nextBoolean());
                submitJob(input, chooseElement(input.jobs()));
            }
            case RESTART_FROM_BEGINNING -> restartFromBeginning(input);
            case RESTORE_CATALOG -> restoreCatalog();
            case UNDO_ROLLBACK -> {
                long headId = loadTable().currentSnapshot().snapshotId();
                setCurrentSnapshot(TABLE, chooseRollbackTarget().snapshotId());
                Thread.sleep(random.nextInt(1_500));
                setCurrentSnapshot(TABLE, headId);
                inputs.forEach(each -> cluster.requireCommand("job", "resume", each.getCurrentJob()));
            }
            case ACCEPT_ROLLBACK -> rollBackTable();
            case REPLACE_ROLLED_BACK_JOBS -> {
                long snapshotId = rollBackTable();
                for (Input each : inputs) {
                    deleteJob(each, random.nextBoolean());
                    startNewJob(each, startsByJob.getOrDefault(each.getCurrentJob(), EARLIEST));
                }
                waitUntilSaved();
                cluster.runCommand("table", "accept-rollback", TABLE.toString(), Long.toString(snapshotId));
            }
            case ROLL_BACK_DEAD_LETTERS ->
                setCurrentSnapshot(
                        DEAD_LETTERS,
                        chooseElement(SnapshotUtil.currentAncestorIds(cluster.catalog.loadTable(DEAD_LETTERS))));
        }
    }

    /** Checks the tables once the jobs have saved all records, and takes a backup. */
    private void finishStep() throws Exception {
        waitUntilSaved();
        Table table = loadTable();
        Set<Integer> rowIds = model.checkRows(table);
        model.requireIds(rowIds);
        assertThat(model.listMissingRecords(rowIds, 1)).as("missing rows").isEmpty();
        waitUntilEmpty(
                "records in neither table",
                () -> model.listMissingRecords(
                        Sets.union(rowIds, RowModel.readDeadLetterIds(cluster.catalog.loadTable(DEAD_LETTERS))),
                        Integer.MAX_VALUE));
        backups.add(new Backup(
                stepNumber,
                table.currentSnapshot().snapshotId(),
                getMetadataLocation(table),
                getMetadataLocation(cluster.catalog.loadTable(DEAD_LETTERS)),
                model.getRecordCount(),
                model.copyRequiredIds()));
    }

    /** Ends each partition with a record that fits. Its row shows that the job has saved or skipped all earlier ones. */
    private void waitUntilSaved() throws Exception {
        List<Integer> lastIds = new ArrayList<>();
        for (Input input : inputs) {
            for (int partition = 0; partition < TestTopic.PARTITION_COUNT; partition++) {
                input.topic().sendRecord(partition, random.nextInt(columnCount + 1));
                lastIds.add(input.topic().sendRecord(partition, 0));
            }
        }
        List<String> failures = new ArrayList<>();
        waitUntilEmpty("unsaved records or failures", () -> {
            Set<Integer> rowIds = model.checkRows(loadTable());
            List<String> pending = new ArrayList<>();
            for (Input input : inputs) {
                String failure = readFailure(input.getCurrentJob());
                if (!failure.isEmpty()) {
                    trace.accept("  Job %s has failed: %s".formatted(input.getCurrentJob(), failure));
                    pending.add(failure);
                    failures.add(failure);
                    assertThat(failures.size()).as("repairs in one step").isLessThan(MAX_REPAIR_COUNT * inputs.size());
                    repairJob(input, failure);
                }
            }
            if (!rowIds.containsAll(lastIds)) {
                inputs.forEach(input -> pending.add(input.getCurrentJob() + " is blocked by: "
                        + cluster.getJob(input.getCurrentJob()).getStatus().getBlockedBy()));
            }
            return pending;
        });
    }

    /** After a restore a job fails only after 20 s, because the catalog's replies could be stale. */
    private String readFailure(String job) {
        JobDetails details = cluster.getJob(job);
        String blocker = details.getStatus().getBlockedBy();
        return !waitsForFailures
                        && details.getFailure().isEmpty()
                        && RESTORE_FAILURE.matcher(blocker).find()
                ? blocker
                : details.getFailure();
    }

    private void repairJob(Input input, String failure) throws IOException {
        String job = input.getCurrentJob();
        Matcher start = PROPOSED_OFFSETS.matcher(failure);
        Matcher otherJob = PROPOSED_NAME.matcher(failure);
        boolean hasOffsets = start.find();
        // A message with both leaves the choice to the operator.
        if (otherJob.find() && (!hasOffsets || stepNumber % 2 == 0)) {
            deleteJob(input, true);
            submitJob(input, otherJob.group(1));
        } else if (hasOffsets) {
            startsByJob.put(job, "{offsets: " + start.group(1) + "}");
            cluster.requireCommand("job", "update", writeJobFile(input, job));
            cluster.requireCommand("job", "resume", job);
        } else if (acceptRollback(failure)) {
            cluster.requireCommand("job", "resume", job);
        } else {
            assertThat(failure).containsPattern(RESTORE_FAILURE);
            deleteJob(input, false);
            submitJob(input, job);
        }
    }

    /** Returns whether {@code message} names the command. That is refused if the table has changed since. */
    private boolean acceptRollback(String message) {
        Matcher command = ACCEPTANCE.matcher(message);
        boolean isNamed = command.find();
        if (isNamed) {
            cluster.runCommand("table", "accept-rollback", command.group(1), command.group(2));
        }
        return isNamed;
    }

    /** Adds the column that all dead letters so far lack, and repeats the replays until the publication has caught up. */
    private void replayDeadLetters() throws Exception {
        columnCount++;
        addColumns();
        waitUntilEmpty("records that no replay saves", () -> {
            for (String job : allJobs) {
                boolean isCurrent = inputs.stream().map(Input::getCurrentJob).anyMatch(job::equals);
                String argument = isCurrent ? job : getJobFile(job).toString();
                acceptRollback(cluster.replayDeadLetters(argument, "operator-access-key")
                        .output());
            }
            return model.listMissingRecords(model.checkRows(loadTable()), columnCount);
        });
    }

    /** Holds a replay after its selection of dead letters, until another step is complete. */
    private void delayReplay(Input input) throws Exception {
        columnCount++;
        addColumns();
        String job = input.getCurrentJob();
        FutureTask<?> replay = new FutureTask<>(() -> cluster.replayDeadLetters(job, EmbeddedCluster.HELD_ACCESS_KEY));
        try (FaultHandle hold = cluster.holdUploads()) {
            new Thread(replay, "delayed-replay").start();
            waitUntilEmpty(
                    "replays that have no upload",
                    () -> replay.isDone() || hold.getTriggerCount() > 0 ? List.of() : List.of(job));
            runStep(
                    chooseElement(steps.stream()
                            .filter(step -> step != Step.DELAY_REPLAY)
                            .toList()),
                    input);
            waitUntilSaved();
        }
        replay.get();
    }

    /** The jobs of the other state get time to save records that they must not. */
    private void swapCoordinatorState() throws Exception {
        cluster.stopProcesses();
        cluster.swapCoordinatorState();
        cluster.startProcesses();
        List<String> jobs = cluster.listJobNames();
        for (Input input : inputs) {
            sendRecords(input);
        }
        Thread.sleep(random.nextInt(3_000));
        jobs.forEach(job -> cluster.requireCommand("job", "delete", job));
        for (Input input : inputs) {
            submitJob(input, input.getCurrentJob());
        }
    }

    private void restartFromBeginning(Input input) throws Exception {
        String job = input.getCurrentJob();
        deleteJob(input, false);
        commitChange(
                TABLE,
                table -> table.updateProperties()
                        .remove("epochsink.watermark." + job)
                        .commit());
        model.abandonDeadLetters(input.topic().name);
        firstRestorableStep = stepNumber;
        input.topic().recreateTopic();
        input.jobs().clear();
        sendRecords(input);
        startsByJob.put(job, EARLIEST);
        submitJob(input, job);
    }

    private void restoreCatalog() throws Exception {
        Backup backup = chooseElement(backups.stream()
                .filter(each -> each.step() >= firstRestorableStep)
                .toList());
        boolean includesDeadLetters = random.nextBoolean();
        boolean losesState = random.nextInt(3) == 0;
        waitsForFailures = random.nextInt(8) == 0;
        trace.accept("  to step %d; includesDeadLetters %s, losesState %s"
                .formatted(backup.step(), includesDeadLetters, losesState));
        cluster.stopProcesses();
        restoreTable(TABLE, backup.metadata());
        if (includesDeadLetters) {
            restoreTable(DEAD_LETTERS, backup.deadLetterMetadata());
        }
        addColumns();
        if (lastRewindStep > backup.step()) {
            // The backup's accepted losses return, although a job may have saved those records on another branch.
            model.acceptLossExcept(backup.ids(), backup.recordCount());
        }
        lastRewindStep = stepNumber;
        if (losesState) {
            cluster.deleteCoordinatorState();
        }
        cluster.startProcesses();
        if (losesState) {
            for (Input input : inputs) {
                submitJob(input, input.getCurrentJob());
            }
        }
    }

    private void restoreTable(TableIdentifier identifier, String metadataLocation) {
        cluster.catalog.dropTable(identifier, false);
        cluster.catalog.registerTable(identifier, metadataLocation);
    }

    /** Returns the new head. {@link #repairJob} accepts the rollback. */
    private long rollBackTable() throws Exception {
        Backup target = chooseRollbackTarget();
        setCurrentSnapshot(TABLE, target.snapshotId());
        model.acceptLossExcept(target.ids(), model.getRecordCount());
        lastRewindStep = stepNumber;
        return target.snapshotId();
    }

    private Backup chooseRollbackTarget() {
        Table table = loadTable();
        // A snapshot that is no ancestor of main undoes an earlier rollback.
        Backup target = chooseElement(backups.stream()
                .filter(backup -> table.snapshot(backup.snapshotId()) != null)
                .toList());
        trace.accept("  to step %d, snapshot %d".formatted(target.step(), target.snapshotId()));
        return target;
    }

    private void setCurrentSnapshot(TableIdentifier identifier, long snapshotId) throws Exception {
        commitChange(
                identifier,
                table -> table.manageSnapshots().setCurrentSnapshot(snapshotId).commit());
    }

    private void commitChange(TableIdentifier identifier, Consumer<Table> change) throws Exception {
        waitUntilEmpty("conflicts", () -> {
            try {
                change.accept(cluster.catalog.loadTable(identifier));
                return List.of();
            } catch (CommitFailedException conflict) {
                return List.of(conflict.toString());
            }
        });
    }

    private void addColumns() throws Exception {
        commitChange(TABLE, table -> {
            // The first column is the id.
            for (int index = table.schema().columns().size() - 1; index < columnCount; index++) {
                table.updateSchema()
                        .addColumn(RowModel.getColumnName(index), Types.LongType.get())
                        .commit();
            }
        });
    }

    private void sendRecords(Input input) throws Exception {
        for (int partition = 0; partition < TestTopic.PARTITION_COUNT; partition++) {
            input.topic().sendRecord(partition, columnCount);
            for (int count = random.nextInt(3); count > 0; count--) {
                input.topic().sendRecord(partition, random.nextInt(columnCount + 1));
            }
        }
    }

    private void startSuccessor(Input input) throws IOException {
        startNewJob(input, random.nextInt(4) == 0 ? EARLIEST : input.topic().formatEndOffsets());
    }

    private void startNewJob(Input input, String start) throws IOException {
        String job = "j" + allJobs.size();
        allJobs.add(job);
        startsByJob.put(job, start);
        submitJob(input, job);
    }

    /** The command exits with 1 if the job fails at once. */
    private void submitJob(Input input, String job) throws IOException {
        input.jobs().remove(job);
        input.jobs().add(job);
        trace.accept("  Job %s has start_from: %s".formatted(job, startsByJob.get(job)));
        cluster.runCommand("job", "submit", writeJobFile(input, job));
        cluster.startWriter(job);
    }

    /** A table with a rollback that is not accepted refuses the retirement. */
    private void deleteJob(Input input, boolean retires) {
        assertThat(cluster.runCommand("job", "delete", input.getCurrentJob(), "--retire=" + retires)
                        .output())
                .contains("is deleted");
    }

    private String writeJobFile(Input input, String job) throws IOException {
        String text = """
                name: %s
                table: %s
                writers: 1
                epoch_interval: 100ms
                idle_epoch_interval: 1h
                columns: {id: int, c0: long}
                table_properties: {epochsink.expiry.max-snapshots: '1000', epochsink.rewrite.interval-ms: '1000'}
                source: {type: kafka, topic: %s, bootstrap_servers: '%s', group_id: %s, start_from: %s}
                """.formatted(
                job, TABLE, input.topic().name, broker.getBootstrapServers(), "s" + seed + job, startsByJob.get(job));
        return Files.writeString(getJobFile(job), text).toString();
    }

    private Path getJobFile(String job) {
        return directory.resolve(job + ".yaml");
    }

    private Table loadTable() {
        return cluster.catalog.loadTable(TABLE);
    }

    private static String getMetadataLocation(Table table) {
        return ((HasTableOperations) table).operations().current().metadataFileLocation();
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}

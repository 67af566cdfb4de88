package io.epochsink.table.deadletter;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.PublicationException;
import io.epochsink.table.api.RequestFormat.DeadLetterSelection;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.commit.StagedFileVerifier;
import io.epochsink.table.deadletter.DeadLetterLedger.Epoch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the staged rows of one table's publications. It keeps the last result for the next request, so that neither a failed
 * commit nor another client's commit repeats the work. Thread-safe.
 */
final class DeadLetterCopier {
    private static final Logger LOG = LoggerFactory.getLogger(DeadLetterCopier.class);

    /** A request takes no further epoch of a job after the job's share of these, which bounds {@link HeadRows} and the wait for memory. */
    private static final int MAX_ROW_COUNT = 200_000;

    private static final long MAX_STAGED_BYTES = 256 << 20;

    /** In commits. The periodic revocation of the leases of rewrites also ends those of abandoned copies. */
    private static final long LEASE_LENGTH = 1_000;

    /** Another client's orphan removal takes uncommitted copies for orphans, so they are checked, and replaced well within its age limit. */
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

    private static final Duration MAX_AGE = Duration.ofHours(1);

    private record LastCopy(CopiedRows rows, long startNanos, long checkNanos) {}

    private final ObjectStorage storage;
    private final DeadLetterLedger ledger;
    private final DeadLetterBudget budget;
    private final StagedFileVerifier verifier;
    private volatile @Nullable LastCopy lastCopy;

    DeadLetterCopier(ObjectStorage storage, DeadLetterLedger ledger, DeadLetterBudget budget, Executor executor) {
        this.storage = storage;
        this.ledger = ledger;
        this.budget = budget;
        verifier = new StagedFileVerifier(storage, executor);
    }

    /** Returns the first epochs of at least one of {@code selections}. Blocks on storage, and for the budget. */
    CopiedRows copyRows(RequestBuilder request, List<DeadLetterSelection> selections) {
        long startNanos = System.nanoTime();
        LastCopy last = lastCopy;
        if (last != null
                && startNanos - last.startNanos() < MAX_AGE.toNanos()
                && last.rows().isValidFor(request.getBase(), selections)) {
            if (startNanos - last.checkNanos() < CHECK_INTERVAL.toNanos()) {
                return last.rows();
            }
            if (hasAllFiles(request.getBase(), last.rows())) {
                lastCopy = new LastCopy(last.rows(), last.startNanos(), startNanos);
                return last.rows();
            }
        }
        CopiedRows rows = writeCopies(request, selections);
        lastCopy = new LastCopy(rows, startNanos, startNanos - CHECK_INTERVAL.toNanos());
        return rows;
    }

    private boolean hasAllFiles(LoadedTable base, CopiedRows rows) {
        return rows.manifest()
                .flatMap(manifest -> verifier.findMissingFile(
                        manifest.getManifest(), base.getMetadata().specsById()))
                .isEmpty();
    }

    private CopiedRows writeCopies(RequestBuilder request, List<DeadLetterSelection> selections) {
        LoadedTable base = request.getBase();
        long lease = Math.max(
                base.getMetadata().lastSequenceNumber() + LEASE_LENGTH, Rewrite.getLeaseFloor(base.getVersion()));
        List<List<Epoch>> epochs = selections.stream()
                .map(selection -> PublicationException.callForJob(
                        selection.job().job(), () -> readEpochs(selection, selections.size())))
                .toList();
        try (DeadLetterBudget.Reservation memory = budget.createReservation()) {
            memory.ensureCapacity(
                    selections.stream().anyMatch(selection -> selection.lastRolledBackEpoch() > 0)
                            // The head's files can have any size.
                            ? Long.MAX_VALUE
                            : epochs.stream()
                                    .flatMap(List::stream)
                                    .mapToLong(epoch -> epoch.manifest().getDataBytes()
                                            + epoch.countDeadLetters() * RowCopier.ROW_OVERHEAD_BYTES)
                                    .sum());
            RowCopier copier = new RowCopier(storage, base, lease, memory);
            StagedRows staged = new StagedRows(storage, memory);
            List<CopiedRows.JobRows> jobs = IntStream.range(0, selections.size())
                    .mapToObj(index -> PublicationException.callForJob(
                            selections.get(index).job().job(),
                            () -> copyMissingRows(request, selections.get(index), epochs.get(index), staged, copier)))
                    .toList();
            return new CopiedRows(CopiedRows.Base.describeTable(base), lease, jobs, copier.finishManifest());
        }
    }

    /** Copies the staged rows of {@code epochs}. Of a rolled-back epoch it copies only those that the head lacks. */
    private CopiedRows.JobRows copyMissingRows(
            RequestBuilder request,
            DeadLetterSelection selection,
            List<Epoch> epochs,
            StagedRows staged,
            RowCopier copier) {
        String job = selection.job().job();
        List<Epoch> unpublished = epochs.stream()
                .filter(epoch -> epoch.getNumber() > selection.backlog().commonEpoch())
                .toList();
        HeadRows headRows = new HeadRows(
                storage,
                request,
                job,
                unpublished.stream()
                        .map(Epoch::getNumber)
                        .filter(epoch -> epoch <= selection.lastRolledBackEpoch())
                        .collect(Collectors.toCollection(TreeSet::new)));
        long previousRowCount = copier.getRowCount();
        Multiset<Long> rowCountsByEpoch = HashMultiset.create();
        Consumer<StructLike> copyIfMissing = row -> {
            rowCountsByEpoch.add(HeadRows.getValue(row, DeadLetterTable.SCHEMA, "epoch", Long.class));
            if (!headRows.removeRow(row)) {
                copier.copyRow(row);
            }
        };
        staged.forEachRow(unpublished, copyIfMissing);
        if (!selection.backlog().hasSupersededEpochs()) {
            // The rolled-back snapshot can have another form of the rows that the head has.
            Multiset<Long> headCountsByEpoch = HashMultiset.create(headRows.countRowsByEpoch());
            new RolledBackRows(storage, request.getBase(), job)
                    .forEachRow(
                            unpublished.stream()
                                    .map(Epoch::getNumber)
                                    .filter(epoch -> epoch <= selection.lastRolledBackEpoch()
                                            && !rowCountsByEpoch.contains(epoch)
                                            && !headCountsByEpoch.contains(epoch))
                                    .collect(Collectors.toCollection(TreeSet::new)),
                            copyIfMissing);
        }
        rowCountsByEpoch.addAll(headRows.countRowsByEpoch());
        long lostRowCount = 0;
        for (Epoch epoch : unpublished) {
            long missingCount = epoch.countDeadLetters() - rowCountsByEpoch.count(epoch.getNumber());
            if (missingCount > 0) {
                LOG.error(
                        "Job {}: {} dead letters of epoch {} are lost, because their staged files were deleted",
                        job,
                        missingCount,
                        epoch.getNumber());
                lostRowCount += missingCount;
            }
        }
        return new CopiedRows.JobRows(
                CopiedRows.Origin.describeSelection(selection),
                epochs.stream().map(Epoch::reference).toList(),
                copier.getRowCount() - previousRowCount,
                lostRowCount);
    }

    /** Returns the published epochs of {@code selection}, and at least one other if it has any. */
    private List<Epoch> readEpochs(DeadLetterSelection selection, int jobCount) {
        List<Epoch> epochs = new ArrayList<>();
        long rowCount = 0;
        long stagedBytes = 0;
        while (epochs.size() < selection.covered().size()
                && rowCount * jobCount < MAX_ROW_COUNT
                && stagedBytes * jobCount < MAX_STAGED_BYTES) {
            Epoch epoch = ledger.readEpoch(
                    selection.job().committed(), selection.covered().get(epochs.size()));
            epochs.add(epoch);
            if (epoch.getNumber() > selection.backlog().commonEpoch()) {
                rowCount += epoch.countDeadLetters();
                stagedBytes += epoch.manifest().getDataBytes();
            }
        }
        return epochs;
    }
}

package io.epochsink.table.api;

import com.google.common.collect.Lists;
import io.epochsink.table.v1.EntryReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The committed epochs of a job whose dead letters the dead-letter table lacks.
 *
 * <p>After a restore of the main table, epoch numbers and counts repeat. So the chains of both watermarks are followed back
 * to the last epoch that has the same digest in both.
 *
 * @param epochs oldest first. After an undone rollback the table has those up to {@code commonEpoch}, and only its watermark lacks them.
 * @param commonEpoch that last epoch; 0 if there is none
 * @param hasSupersededEpochs whether the dead-letter table has later epochs, which the main table lacks
 * @param hasLaterEpochs whether {@code epochs} is only the start of the backlog. It then passes the published and the retained epoch.
 */
public record DeadLetterBacklog(
        List<EntryReference> epochs, long commonEpoch, boolean hasSupersededEpochs, boolean hasLaterEpochs) {
    public DeadLetterBacklog(List<EntryReference> epochs, long commonEpoch, boolean hasSupersededEpochs) {
        this(epochs, commonEpoch, hasSupersededEpochs, false);
    }

    public DeadLetterBacklog withLaterEpochs() {
        return new DeadLetterBacklog(epochs, commonEpoch, hasSupersededEpochs, true);
    }

    /**
     * Walks the chains.
     *
     * @param lastCommitted the main table's last epoch with dead letters
     * @param findPrevious returns the last epoch with dead letters before its argument, or nothing if the argument's entry was trimmed
     */
    public static DeadLetterBacklog findBacklog(
            CommitIntent.JobDeadLetters job,
            EntryReference lastCommitted,
            Function<EntryReference, Optional<EntryReference>> findPrevious) {
        List<EntryReference> newestFirst = new ArrayList<>();
        EntryReference committed = lastCommitted;
        EntryReference published = job.retainedEpoch() == 0 ? EntryReference.getDefaultInstance() : job.published();
        boolean hasSupersededEpochs = false;
        boolean isRollbackTrimmed = false;
        while (published.getEpoch() > job.retainedEpoch() || !published.equals(committed)) {
            boolean isRolledBack = published.getEpoch() > job.retainedEpoch();
            boolean isUnpublished = !isRolledBack && committed.getEpoch() > published.getEpoch();
            Optional<EntryReference> previous = findPrevious.apply(isUnpublished ? committed : published);
            if (isUnpublished && previous.isPresent()) {
                newestFirst.add(committed);
                committed = previous.get();
            } else if (previous.isPresent()) {
                hasSupersededEpochs |= !isRolledBack;
                published = previous.get();
            } else if (isRolledBack) {
                // Every epoch that the ledger still has was rolled back.
                isRollbackTrimmed = true;
                published = EntryReference.getDefaultInstance();
            } else if (!isUnpublished) {
                // The ledger is trimmed from its start, so the entries up to this epoch that exist were written after a
                // restore.
                List<EntryReference> chain = listChain(committed, findPrevious);
                newestFirst.addAll(chain.subList(0, chain.size() - 1));
                hasSupersededEpochs |= chain.size() > 1;
                published = chain.size() > 1 ? chain.get(chain.size() - 1) : published;
                break;
            } else {
                break;
            }
        }
        long commonEpoch =
                isRollbackTrimmed ? Math.min(job.retainedEpoch(), committed.getEpoch()) : published.getEpoch();
        if (job.retainedEpoch() > job.published().getEpoch() && !hasSupersededEpochs) {
            if (committed.getEpoch() >= job.retainedEpoch()
                    || newestFirst.stream().anyMatch(epoch -> epoch.getEpoch() == job.retainedEpoch())) {
                commonEpoch = job.retainedEpoch();
            } else {
                hasSupersededEpochs = true;
            }
        }
        return new DeadLetterBacklog(Lists.reverse(newestFirst), commonEpoch, hasSupersededEpochs);
    }

    /** Returns whether the table has all committed dead letters of {@code job}, and its watermark has the epoch of the last. */
    public boolean endsAtWatermark(CommitIntent.JobDeadLetters job) {
        return epochs.isEmpty()
                && commonEpoch > 0
                && commonEpoch == job.published().getEpoch();
    }

    /** Returns the prefix of {@code epochs} whose dead letters the table has. */
    public List<EntryReference> listRetainedEpochs() {
        return epochs.stream()
                .takeWhile(epoch -> epoch.getEpoch() <= commonEpoch)
                .toList();
    }

    /** Returns what {@code deadLetters} lacks of {@code committed}, or nothing if a rollback of it left that unknown. */
    public static Optional<CommitIntent.JobDeadLetters> compareTables(
            String job, Watermark committed, TableView deadLetters) {
        Optional<Watermark> published = deadLetters
                .findWatermark(job)
                .filter(watermark -> watermark.jobUuid().equals(committed.jobUuid()));
        if (published.isEmpty()) {
            return Optional.of(new CommitIntent.JobDeadLetters(job, EntryReference.getDefaultInstance(), 0, committed));
        }
        EntryReference reference = EntryReference.newBuilder()
                .setEpoch(published.get().epoch())
                .setDigest(published.get().digest())
                .build();
        return deadLetters.findPublishedEpoch(job).stream()
                .mapToObj(epoch -> new CommitIntent.JobDeadLetters(job, reference, epoch, committed))
                .findFirst();
    }

    /** Returns {@code newest} and its predecessors. The last element is epoch 0, or an epoch whose entry was trimmed. */
    private static List<EntryReference> listChain(
            EntryReference newest, Function<EntryReference, Optional<EntryReference>> findPrevious) {
        return Stream.iterate(
                        Optional.of(newest),
                        Optional::isPresent,
                        next -> next.filter(reference -> reference.getEpoch() > 0)
                                .flatMap(findPrevious))
                .map(Optional::orElseThrow)
                .toList();
    }
}

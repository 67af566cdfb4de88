package io.epochsink.coordinator.table;

import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.table.api.TableView;

/**
 * Decides whether a view is recent enough to show that a job's state lacks no saved epoch. If the state may have been
 * restored, a lagging replica of the catalog could agree with it, so the view's head must be of one of our own requests.
 */
final class TermVerifier {
    private final CommitContext context;
    /** The job's latest unverified term, the first load that started in it, and the last request built before it. */
    private long term;

    private long firstLoadNumber;
    private long priorRequestNumber;
    private boolean hasOwnHead;

    TermVerifier(CommitContext context) {
        this.context = context;
    }

    void setJob(JobState job) {
        if (!Jobs.isVerified(job) && term != job.getOwner().getTerm()) {
            term = job.getOwner().getTerm();
            firstLoadNumber = context.loader.requestLoad();
            priorRequestNumber = context.builtRequests.getLastNumber();
            hasOwnHead = false;
        }
    }

    boolean hasLoadedInTerm() {
        return context.loader.hasLoaded(firstLoadNumber);
    }

    boolean checkFenceNeeded(String job, TableView view) {
        hasOwnHead |= context.builtRequests.hasHeadAfter(priorRequestNumber, view);
        return !hasOwnHead && !context.environment.isJobCurrent().test(job);
    }
}

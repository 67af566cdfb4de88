package io.epochsink.harness.fault;

import io.epochsink.admin.AdminException;
import io.epochsink.harness.scenario.FaultSpec.Condition;
import io.epochsink.harness.util.WallClock;
import io.epochsink.tablesim.api.CommitCondition;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Waits for the state in which a fault is to begin. After a timeout the fault begins anyway, and says so. */
final class Conditions {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final FaultContext context;
    private final StoreFaults storeFaults;

    Conditions(FaultContext context, StoreFaults storeFaults) {
        this.context = context;
        this.storeFaults = storeFaults;
    }

    /** Returns what the caller undoes when its fault has ended. */
    ActiveFault waitForCondition(@Nullable Condition condition) {
        if (condition == null) {
            return ActiveFault.createInstant("");
        }
        Runnable undo = () -> {};
        boolean holds;
        try {
            if (condition == Condition.COMMIT_HELD) {
                undo = storeFaults
                        .addRule(Fault.hold(Target.COMMIT).withMaxCount(1))
                        .undo();
            }
            holds = switch (condition) {
                case COMMIT_IN_FLIGHT, COMMIT_HELD -> waitForCommit(CommitCondition.IN_FLIGHT);
                case COMMIT_APPLIED -> waitForCommit(CommitCondition.APPLIED_UNANSWERED);
                case ALIGNMENT -> WallClock.waitUntil(TIMEOUT, Duration.ofMillis(2), this::isAligning);
            };
        } catch (ServiceUnavailableException e) {
            holds = false;
        }
        return new ActiveFault((holds ? "at " : "without ") + condition.name().toLowerCase(Locale.ROOT), undo);
    }

    private boolean waitForCommit(CommitCondition condition) {
        try {
            context.simulator().waitForCommit(condition, null, TIMEOUT);
            return true;
        } catch (TimeoutException | UncheckedIOException e) {
            return false;
        }
    }

    private boolean isAligning() {
        try {
            return context.admin()
                    .getJobStatus(context.getJobNames().get(0))
                    .getPhase()
                    .equals("aligning");
        } catch (AdminException e) {
            return false;
        }
    }
}

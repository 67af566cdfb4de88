package io.epochsink.harness.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a scenario's fault schedule.
 *
 * @param at the time after the start of the load
 * @param every the interval at which the fault repeats; null for one occurrence
 * @param count the most occurrences; null for as many as the scenario's duration allows
 * @param when a condition to wait for after {@code at}
 * @param processes how many processes of {@code target} are affected; null for one
 * @param writers the writer counts of successive rescales
 * @param delay the extra latency in each direction of a delay fault
 */
public record FaultSpec(
        FaultType type,
        Duration at,
        Duration duration,
        @Nullable Duration every,
        @Nullable Integer count,
        @Nullable Condition when,
        @Nullable Target target,
        @Nullable Integer processes,
        @Nullable List<Integer> writers,
        @Nullable Duration delay) {

    static final List<Target> NODE_TARGETS = List.of(Target.COORDINATOR, Target.JOB_OWNER, Target.COMMITTER);
    static final List<Target> COORDINATOR_TARGETS =
            List.of(Target.COORDINATOR, Target.JOB_OWNER, Target.COMMITTER, Target.ALL_COORDINATORS);

    /** The processes on which a fault acts. */
    public enum Target {
        WRITER,
        COORDINATOR,
        /** The coordinator node that owns the first job. */
        JOB_OWNER,
        /** The coordinator node that commits to the first job's table. */
        COMMITTER,
        /** Every process with a member of the first job. */
        JOB_WRITERS,
        ALL_WRITERS,
        ALL_COORDINATORS,
        TABLE_SIM
    }

    /** The state of the system in which a fault begins. */
    public enum Condition {
        COMMIT_IN_FLIGHT,
        /** A commit is applied but unanswered. */
        COMMIT_APPLIED,
        /** A commit is in flight, and the catalog holds it until the fault ends. */
        COMMIT_HELD,
        ALIGNMENT
    }

    public FaultSpec {
        checkArgument(type != null && at != null, "a fault needs 'type' and 'at'");
        duration = Objects.requireNonNullElse(duration, Duration.ZERO);
        checkArgument(every == null || !every.isZero(), "'every' must be positive");
        checkArgument(processes == null || processes >= 1, "'processes' is %s, expected 1 or more", processes);
        checkArgument(
                type.hasTarget() == (target != null),
                "a %s fault %s 'target'",
                type.getLabel(),
                type.hasTarget() ? "needs a" : "takes no");
        checkArgument(
                target != Target.TABLE_SIM || type.getCategory() != FaultType.Category.DISK,
                "a %s fault cannot target table_sim, whose disk holds the table",
                type.getLabel());
        checkArgument(
                type != FaultType.TORN_LOG || target == Target.WRITER || target == Target.ALL_WRITERS,
                "a torn_log fault must target writers");
        checkArgument(
                type != FaultType.FULL_DISK || COORDINATOR_TARGETS.contains(target),
                "a full_disk fault must target coordinators, because a writer must be able to write its history file");
        checkArgument(
                type != FaultType.MEMBERSHIP_CHANGE || (NODE_TARGETS.contains(target) && processes == null),
                "a membership_change fault must target one coordinator");
        checkArgument(
                (type == FaultType.RESCALE) == (writers != null && !writers.isEmpty()),
                "'writers' goes with a rescale fault, and only with it");
        checkArgument(
                (type == FaultType.DELAY) == (delay != null), "'delay' goes with a delay fault, and only with it");
    }

    /** Returns the occurrence with this index, as a fault that does not repeat. */
    FaultSpec getOccurrence(int index) {
        return new FaultSpec(
                type,
                every == null ? at : at.plus(every.multipliedBy(index)),
                duration,
                null,
                null,
                when,
                target,
                processes,
                writers == null ? null : List.of(writers.get(index % writers.size())),
                delay);
    }
}

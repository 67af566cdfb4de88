package io.epochsink.coordinator.job.membership;

import io.epochsink.coordinator.job.context.BlockerCause;
import io.epochsink.protocol.v1.Blocker;
import io.epochsink.protocol.v1.StagingStep;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Describes the writers that an epoch or a round waits for. */
public final class MissingReports {
    private static final int MAX_NAME_COUNT = 5;

    private MissingReports() {}

    public static List<Member> listMembers(List<MemberGroup> groups) {
        return groups.stream().flatMap(group -> group.members.stream()).toList();
    }

    public static Blocker describeDelay(long epoch, List<MemberGroup> groups) {
        String steps = groups.stream()
                .map(group -> group.isThrottled() ? "object storage throttles uploads" : describeStep(group.getStep()))
                .filter(step -> !step.isEmpty())
                .distinct()
                .collect(Collectors.joining(", or "));
        BlockerCause cause = groups.stream()
                .map(group -> group.isThrottled() ? StagingStep.STAGING_STEP_UPLOADING : group.getStep())
                .max(Comparator.naturalOrder())
                .map(MissingReports::getCause)
                .orElse(BlockerCause.MISSING_REPORTS);
        return cause.createBlocker("Epoch " + epoch + " lacks reports from " + joinWriterIds(groups)
                + describeProcesses(groups.stream()
                        .map(group -> group.stream.getDescription())
                        .toList())
                + (steps.isEmpty() ? "" : " (" + steps + ")"));
    }

    /** Returns a text such as "w-0, w-1 on host:17". {@code processes} can be empty. */
    public static String describeWriters(List<String> writerIds, List<String> processes) {
        return joinNames(writerIds, "writers") + describeProcesses(processes);
    }

    static String joinWriterIds(List<MemberGroup> groups) {
        return joinNames(
                groups.stream()
                        .flatMap(group -> group.listSuspects().stream())
                        .map(member -> member.session.writerId)
                        .toList(),
                "writers");
    }

    private static String describeProcesses(List<String> processes) {
        return processes.isEmpty()
                ? ""
                : " on " + joinNames(processes.stream().distinct().toList(), "processes");
    }

    private static String joinNames(List<String> names, String pluralNoun) {
        String text = names.stream().limit(MAX_NAME_COUNT).collect(Collectors.joining(", "));
        int omittedCount = names.size() - MAX_NAME_COUNT;
        return omittedCount > 0 ? text + " and " + omittedCount + " more " + pluralNoun : text;
    }

    private static BlockerCause getCause(StagingStep step) {
        return switch (step) {
            case STAGING_STEP_READING_LOGS -> BlockerCause.WRITER_LOG;
            case STAGING_STEP_QUEUED, STAGING_STEP_ENCODING -> BlockerCause.ENCODING;
            case STAGING_STEP_UPLOADING -> BlockerCause.OBJECT_STORAGE;
            case STAGING_STEP_UNSPECIFIED, UNRECOGNIZED -> BlockerCause.MISSING_REPORTS;
        };
    }

    private static String describeStep(StagingStep step) {
        return switch (step) {
            case STAGING_STEP_READING_LOGS -> "waiting for the local disk or the application";
            case STAGING_STEP_QUEUED -> "waiting for other jobs' files to be encoded and stored";
            case STAGING_STEP_ENCODING -> "encoding files";
            case STAGING_STEP_UPLOADING -> "waiting for object storage";
            case STAGING_STEP_UNSPECIFIED, UNRECOGNIZED -> "";
        };
    }
}

package io.epochsink.admin;

import static io.epochsink.admin.Formats.formatCount;
import static io.epochsink.admin.Formats.formatMillis;
import static io.epochsink.admin.StatusText.formatTime;
import static io.epochsink.admin.StatusText.replaceEmpty;

import io.epochsink.protocol.v1.CatalogCapability;
import io.epochsink.protocol.v1.TableStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The status of a table for people. */
final class TableStatusText {
    private TableStatusText() {}

    static String formatTable(TableStatus status) {
        TextTable text = new TextTable();
        text.addRow("Table", status.getTable());
        text.addRow("Blocked by", replaceEmpty(status.getBlockedBy(), "nothing"));
        text.addRow(
                "Committer",
                "%s, %s"
                        .formatted(
                                replaceEmpty(status.getOwner(), "none"),
                                replaceEmpty(status.getPolicy(), "policy unknown")));
        if (status.getDeletingJobsCount() > 0) {
            text.addRow("Deleting jobs", String.join(", ", status.getDeletingJobsList()));
        }
        // The committer has not loaded the table, or does not answer.
        if (status.getTasksCount() == 0) {
            return text.toString();
        }
        if (!status.getIsDeadLetterTable()) {
            addCompleteness(text, status);
        }
        addContent(text, status);
        List<String> sections = new ArrayList<>(List.of(text.toString(), formatTasks(status)));
        if (status.hasDeadLetterTable()) {
            sections.add(formatDeadLetters(status));
        }
        return String.join("\n\n", sections);
    }

    private static void addCompleteness(TextTable text, TableStatus status) {
        text.addRow("Complete until", CompletenessText.formatSourceTime(status));
        text.addRow("Saved through", replaceEmpty(status.getSavedThrough(), "unknown"));
        text.addRow("Open dead letters", CompletenessText.formatOpenDeadLetters(status));
        CompletenessText.formatLostDeadLetters(status).ifPresent(lost -> text.addRow("Lost dead letters", lost));
    }

    private static void addContent(TextTable text, TableStatus status) {
        text.addRow("Live files", formatCount(status.getLiveFileCount()));
        text.addRow(
                "Compaction backlog",
                status.getBacklogFileCount() == 0
                        ? "none"
                        : "%s files, waiting for up to %s"
                                .formatted(
                                        formatCount(status.getBacklogFileCount()),
                                        formatMillis(status.getBacklogAgeMs())));
        text.addRow(
                "History",
                status.getSnapshotCount() == 0
                        ? "no snapshots"
                        : "%s snapshots since %s, consecutive since %s"
                                .formatted(
                                        formatCount(status.getSnapshotCount()),
                                        formatTime(status.getOldestSnapshotUnixMs()),
                                        formatTime(status.getConsecutiveSinceUnixMs())));
        text.addRow("Cleanup", formatCount(status.getDeletedFileCount()) + " files deleted by this committer");
        status.getCapabilitiesList().stream()
                .collect(Collectors.groupingBy(
                        CatalogCapability::getState,
                        TreeMap::new,
                        Collectors.mapping(CatalogCapability::getFeature, Collectors.joining(", "))))
                .forEach((state, features) -> text.addRow("Catalog: " + state, features));
    }

    private static String formatTasks(TableStatus status) {
        TextTable text = new TextTable();
        text.addRow("TASK", "STATE", "REASON");
        status.getTasksList()
                .forEach(task -> text.addRow(task.getName(), task.getState(), replaceEmpty(task.getReason(), "-")));
        return text.toString();
    }

    private static String formatDeadLetters(TableStatus status) {
        TextTable text = new TextTable();
        text.addRow("Dead-letter table", status.getDeadLetterTable().getTable());
        text.addRow("Unpublished", formatCount(status.getUnpublishedDeadLetterCount()));
        text.addRow("Blocked by", replaceEmpty(status.getDeadLetterTable().getBlockedBy(), "nothing"));
        return text.toString();
    }
}

package io.epochsink.harness.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.epochsink.harness.util.Json;
import io.epochsink.tablesim.api.CommitCall.AddedSnapshot;
import io.epochsink.tablesim.api.CommitCall.Changes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.InflaterInputStream;

/**
 * One commit request, as the catalog recorded it.
 *
 * @param appliedMicros {@link #NEVER} if the table did not change
 * @param repliedMicros {@link #NEVER} if there was no reply
 * @param snapshots the snapshots that the request adds to main, parents first
 * @param mainSnapshotId where the request moves main; {@link #NO_SNAPSHOT} if it does not
 * @param removedSnapshotIds those that an applied request expired
 * @param properties the table properties that an applied request set
 */
public record CommitCall(
        String table,
        long receivedMicros,
        long appliedMicros,
        long repliedMicros,
        List<Snapshot> snapshots,
        long mainSnapshotId,
        List<Long> removedSnapshotIds,
        Map<String, String> properties) {
    public static final long NEVER = Long.MAX_VALUE;
    public static final long NO_SNAPSHOT = -1;

    /** The summary of an outside client's snapshot has the offset of its one row under this key. */
    public static final String OUTSIDE_OFFSET_KEY = "harness.outside-offset";

    /** Every snapshot of the outside client has this summary key. */
    public static final String OUTSIDE_CLIENT_KEY = "harness.outside-client";

    /** The summary key of the event id of the one row that an outside client's snapshot deletes. */
    public static final String DELETED_EVENT_KEY = "harness.deleted-event";

    public record Snapshot(long id, long parentId, String operation, Map<String, String> summary) {
        /** Returns the epoch of {@code job} that this snapshot adds. */
        public OptionalLong findEpoch(String job) {
            String packed = summary.get("epochsink.packed-epochs");
            if (packed == null) {
                return findNumber("epochsink.epoch." + job);
            }
            try (var input = new InflaterInputStream(
                    new ByteArrayInputStream(Base64.getDecoder().decode(packed)))) {
                Matcher entry = Pattern.compile("," + Pattern.quote(job) + "=(\\d+)")
                        .matcher("," + new String(input.readAllBytes(), UTF_8));
                return entry.find() ? OptionalLong.of(Long.parseLong(entry.group(1))) : OptionalLong.empty();
            } catch (IOException e) {
                throw new UncheckedIOException("Snapshot " + id + " has malformed packed epochs", e);
            }
        }

        /** Returns the ISO 8601 time under {@code summaryKey}. */
        public Optional<Instant> findTime(String summaryKey) {
            return Optional.ofNullable(summary.get(summaryKey)).map(Instant::parse);
        }

        public OptionalLong findNumber(String summaryKey) {
            String value = summary.get(summaryKey);
            return value == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(value));
        }
    }

    /** Converts an entry of the simulator's history. */
    public static CommitCall fromSimulator(io.epochsink.tablesim.api.CommitCall call) {
        boolean isApplied = call.appliedAtMicros() != 0;
        return new CommitCall(
                call.table(),
                call.receivedAtMicros(),
                isApplied ? call.appliedAtMicros() : NEVER,
                call.repliedAtMicros() == 0 ? NEVER : call.repliedAtMicros(),
                selectSnapshotsOfMain(call.changes()).stream()
                        .map(added -> new Snapshot(
                                added.snapshotId(),
                                Objects.requireNonNullElse(added.parentId(), NO_SNAPSHOT),
                                added.operation(),
                                added.summary()))
                        .toList(),
                Objects.requireNonNullElse(call.changes().mainSnapshotId(), NO_SNAPSHOT),
                isApplied ? call.changes().removedSnapshotIds() : List.of(),
                isApplied ? call.changes().setProperties() : Map.of());
    }

    /** Leaves out the snapshots that the request adds for a tag or for another branch. */
    private static List<AddedSnapshot> selectSnapshotsOfMain(Changes changes) {
        List<AddedSnapshot> ancestors = new ArrayList<>();
        Long nextId = changes.mainSnapshotId();
        for (AddedSnapshot snapshot : Lists.reverse(changes.snapshots())) {
            if (nextId != null && snapshot.snapshotId() == nextId) {
                ancestors.add(snapshot);
                nextId = snapshot.parentId();
            }
        }
        return Lists.reverse(ancestors);
    }

    public boolean isApplied() {
        return appliedMicros != NEVER;
    }

    /** Returns the watermark of {@code job} that this call set; a missing node if it set none or an invalid one. */
    public JsonNode parseWatermark(String job) {
        try {
            return Json.MAPPER.readTree(properties.getOrDefault("epochsink.watermark." + job, ""));
        } catch (JsonProcessingException e) {
            return Json.MAPPER.missingNode();
        }
    }
}

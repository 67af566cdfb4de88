package io.epochsink.harness.check;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import io.epochsink.harness.check.Violation.Promise;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.JobHistory.CommittedEpoch;
import io.epochsink.harness.history.RunHistory;
import io.epochsink.harness.history.WriterEvent.Report;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;

/**
 * P5: although writers share files and reports, the ledger names for each slice the one writer whose history has it. The
 * first epoch of each round is checked. An entry is read by its documented field numbers, without the product's classes.
 */
public final class LedgerOwnerCheck {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int OWNERS_FIELD = 11;
    private static final int WRITER_ID_FIELD = 1;
    private static final int SLICES_FIELD = 2;

    private LedgerOwnerCheck() {}

    /** {@code findObject} returns the content at a location; an entry that it lacks has passed its retention. */
    public static List<Violation> checkOwners(RunHistory history, Function<String, Optional<byte[]>> findObject) {
        var violations = new Violations();
        history.jobs().parallelStream().forEach(job -> {
            Set<String> checkedRounds = new HashSet<>();
            for (CommittedEpoch epoch : job.getEpochs()) {
                try {
                    Optional<String> location = findEntryLocation(job, epoch);
                    if (location.isPresent()
                            && !epoch.reports().isEmpty()
                            && checkedRounds.add(epoch.reports().get(0).round())) {
                        Optional<byte[]> entry = findObject.apply(location.get());
                        if (entry.isPresent() && !isReportedAssignment(job, epoch.epoch(), readOwners(entry.get()))) {
                            violations.addViolation(
                                    Promise.P5,
                                    job.getLoad().name(),
                                    "the owners in the ledger entry of epoch %d are not those that reported it in any round",
                                    epoch.epoch());
                        }
                    }
                } catch (IOException e) {
                    violations.addViolation(
                            Promise.P5,
                            job.getLoad().name(),
                            "the ledger entry of epoch %d is unreadable: %s",
                            epoch.epoch(),
                            e);
                }
            }
        });
        return violations.toList();
    }

    /** A request with a chain of snapshots names the entry of its last epoch only. */
    private static Optional<String> findEntryLocation(JobHistory job, CommittedEpoch epoch) throws IOException {
        var watermark = JSON.readTree(epoch.call()
                .properties()
                .getOrDefault("epochsink.watermark." + job.getLoad().name(), "{}"));
        return Optional.ofNullable(watermark.path("ledger").textValue())
                .filter(location -> watermark.path("epoch").asLong() == epoch.epoch());
    }

    private static boolean isReportedAssignment(JobHistory job, long epoch, List<String> owners) {
        return job.getEvents(Report.class).stream()
                .filter(report -> report.epoch() == epoch)
                .collect(Collectors.groupingBy(Report::round))
                .values()
                .stream()
                .anyMatch(reports -> owners.equals(reports.stream()
                        .flatMap(report -> Arrays.stream(report.slices())
                                .mapToObj(slice -> slice + " " + report.writer().id()))
                        .sorted()
                        .toList()));
    }

    /** Returns "SLICE WRITER_ID" for each slice of each owner, sorted. */
    private static List<String> readOwners(byte[] entry) throws IOException {
        List<String> owners = new ArrayList<>();
        try (InputStream content = new GZIPInputStream(new ByteArrayInputStream(entry))) {
            for (ByteString bytes :
                    UnknownFieldSet.parseFrom(content).getField(OWNERS_FIELD).getLengthDelimitedList()) {
                UnknownFieldSet owner = UnknownFieldSet.parseFrom(bytes);
                CodedInputStream slices = readBytesField(owner, SLICES_FIELD).newCodedInput();
                while (!slices.isAtEnd()) {
                    owners.add(slices.readUInt32() + " "
                            + readBytesField(owner, WRITER_ID_FIELD).toStringUtf8());
                }
            }
        }
        return owners.stream().sorted().toList();
    }

    private static ByteString readBytesField(UnknownFieldSet message, int number) {
        return ByteString.copyFrom(message.getField(number).getLengthDelimitedList());
    }
}

package io.epochsink.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeWriter;
import io.epochsink.writer.SavedEpoch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
    @Test
    void writesEachEntryAtOnceAndAfterATornLine(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("history.jsonl"), "{\"torn");
        Assignment assignment = FakeWriter.createAssignment(
                JobSpec.getDefaultInstance(),
                TableLayout.getDefaultInstance(),
                List.of(),
                List.of(new FakeSliceWriter(7, Slice.getDefaultInstance(), 10)));
        SliceRange range = SliceRange.newBuilder()
                .setSlice(7)
                .setStartOffset(10)
                .setEndOffset(12)
                .build();
        Report report = Report.newBuilder()
                .setRound(assignment.round())
                .setEpoch(5)
                .addRanges(range)
                .setLogBytes(99)
                .build();

        try (HistoryFile file = HistoryFile.openFile(path)) {
            HistoryFile.WriterHistory history = file.forWriter("parcels", "w-0");
            history.recordRefusal(Refusal.newBuilder()
                    .setCode(RefusalCode.REFUSAL_CODE_SURPLUS)
                    .build());
            history.recordJoin(4);
            history.recordAssignment(assignment);
            history.recordReport(report, Instant.ofEpochMilli(1_234));
            history.recordSaved(new SavedEpoch(assignment.round(), 5, List.of(range), Instant.EPOCH));

            String text = Files.readString(path)
                    .replaceAll(",\"time_us\":\\d{16}(,\"job\":\"parcels\",\"writer\":\"w-0\")?", "");
            assertThat(text).isEqualTo("""
                    {"torn
                    {"type":"start","version":1,"pid":%d}
                    {"type":"refusal","code":"REFUSAL_CODE_SURPLUS"}
                    {"type":"join","sequence":4}
                    {"type":"align","job_uuid":"job-uuid","round":"cluster/2/3/a","sequence":4,"resume_epoch":5,\
                    "slices":[7],"offsets":[10]}
                    {"type":"read","slice":7,"offset":10}
                    {"type":"report","round":"cluster/2/3/a","epoch":5,"scheduled_close_ms":1234,"slices":[7],\
                    "start_offsets":[10],"end_offsets":[12],"log_bytes":99}
                    {"type":"saved","round":"cluster/2/3/a","epoch":5,"slices":[7],"end_offsets":[12]}
                    """.formatted(ProcessHandle.current().pid()));
        }
    }
}

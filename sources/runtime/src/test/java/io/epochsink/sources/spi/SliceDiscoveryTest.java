package io.epochsink.sources.spi;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.writer.FakeWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceDiscoveryTest {
    @ParameterizedTest
    @CsvSource({"false, false, 1, 0", "false, true, 0, 1", "true, false, 0, 0", "true, true, 0, 0"})
    void scanHasAnEffectUnlessItsSourceIsClosedMeanwhile(
            boolean isClosed, boolean fails, int sliceCount, int failureCount) {
        FakeWriter writer = new FakeWriter();
        List<SliceDiscovery.Scanner> scanners = new ArrayList<>();
        SliceDiscovery discovery = new SliceDiscovery(scanners);
        scanners.add(jobSlices -> {
            if (isClosed) {
                discovery.close();
            }
            if (fails) {
                throw new SourceException("The topic does not exist");
            }
            return new SliceDiscovery.Scan(
                    List.of(Slice.newBuilder().setName("t-0").build()), Map.of(), true);
        });
        SourceSpec source = SourceSpec.newBuilder().setType("kafka").build();
        discovery.onAssigned(
                writer,
                FakeWriter.createAssignment(
                        JobSpec.newBuilder().setSource(source).build(),
                        TableLayout.getDefaultInstance(),
                        List.of(),
                        List.of()));

        discovery.discoverSlices();

        assertThat(writer.getAddedSlices()).hasSize(sliceCount);
        assertThat(writer.getListings())
                .hasSize(sliceCount)
                .allMatch(listing -> listing.getSource().equals(source));
        assertThat(writer.getFailures()).hasSize(failureCount);
    }
}

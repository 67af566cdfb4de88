package io.epochsink.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.SliceLists;
import io.epochsink.protocol.v1.FileRemoval;
import io.epochsink.protocol.v1.Slice;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An adoption keeps the state's slices if they start with those of the ledger. */
class SliceListsTest {
    private static final Slice PRESENT = Slice.newBuilder().setName("a").build();
    private static final Slice REMOVED = PRESENT.toBuilder()
            .setRemoval(FileRemoval.newBuilder().setEndOffset(5))
            .build();
    private static final Slice OTHER = Slice.newBuilder().setName("b").build();

    @Test
    void listWithALaterRemovalStartsWithTheEarlierList() {
        assertThat(SliceLists.startsWith(List.of(REMOVED, OTHER), List.of(PRESENT)))
                .isTrue();
        assertThat(SliceLists.startsWith(List.of(PRESENT, OTHER), List.of(REMOVED)))
                .isFalse();
        assertThat(SliceLists.startsWith(List.of(REMOVED), List.of(OTHER))).isFalse();
        assertThat(SliceLists.startsWith(List.of(PRESENT), List.of(PRESENT, OTHER)))
                .isFalse();
    }
}

package io.epochsink.writer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.Progress;
import io.epochsink.protocol.v1.RefusalCode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The manual loop lets any exception of a task escape, so it fails these tests. */
class RemoteInputTest {
    @Property(tries = 1_000)
    void writerRecoversFromDamagedMessages(@ForAll long seed) {
        Random random = new Random(seed);
        ClientFixture fixture = new ClientFixture();
        for (int index = 0; index < 30 && fixture.owner.hasStream(); index++) {
            List<CoordinatorMessage.Builder> messages = createValidMessages(fixture, index);
            byte[] bytes = messages.get(random.nextInt(messages.size()))
                    .setJob(ClientFixture.JOB_NAME)
                    .build()
                    .toByteArray();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                fixture.owner.deliverMessage(CoordinatorMessage.newBuilder().mergeFrom(bytes));
            } catch (InvalidProtocolBufferException refusedByTransport) {
                fixture.openRound(index);
            }
            fixture.loop.advance(Duration.ofMillis(random.nextInt(100)));
        }

        if (fixture.owner.hasStream()) {
            fixture.owner.resetStream();
        }
        while (!fixture.owner.hasStream()) {
            fixture.loop.advance(Duration.ofSeconds(1));
        }
        fixture.owner.sendWelcome();
        fixture.owner.sendOwner(2, fixture.owner);
        fixture.sendAlign(fixture.createAlign(100, 1, Map.of()).setJobUuid("another job"));
        fixture.sendProgress(100, 1, 0);
        assertThat(fixture.owner.getLastReport().getRound().getNumber()).isEqualTo(100);
    }

    @Example
    void invalidAssignmentIsIgnored() {
        ClientFixture fixture = new ClientFixture();
        for (Map<Integer, Long> offsets : List.of(Map.of(4, 0L), Map.of(-1, 0L), Map.of(0, -1L))) {
            fixture.sendAlign(fixture.createAlign(1, 1, offsets));
            fixture.loop.advance(Duration.ofSeconds(1));
        }
        Align.Builder align = fixture.createAlign(1, 1, Map.of(0, 0L));
        align.getAssignmentsBuilder(0).clearResumeOffsets();
        fixture.sendAlign(align);

        assertThat(fixture.assignments).isEmpty();
        assertThat(align.getAssignments(0).getJoinSequence()).isEqualTo(4);
    }

    @Example
    void hugeClosedEpochCausesABoundedNumberOfReports() {
        ClientFixture fixture = new ClientFixture();
        fixture.completeRound(1, 1, Map.of(0, 0L));
        fixture.sendProgress(1, Long.MAX_VALUE, 0);

        assertThat(fixture.owner.getReports()).hasSize(1_024);
    }

    private static List<CoordinatorMessage.Builder> createValidMessages(ClientFixture fixture, int epoch) {
        return List.of(
                CoordinatorMessage.newBuilder().setAlign(fixture.createAlign(1, epoch, Map.of(0, 3L, 2, 900L))),
                CoordinatorMessage.newBuilder()
                        .setProgress(Progress.newBuilder()
                                .setRound(ClientFixture.createRound(1))
                                .setClosedEpoch(epoch + 1)
                                .setSavedEpoch(epoch)),
                CoordinatorMessage.newBuilder()
                        .setRefusal(ClientFixture.createRefusal(RefusalCode.REFUSAL_CODE_SURPLUS)
                                .setJoinSequence(fixture.owner.getLastJoin().getSequence())));
    }
}

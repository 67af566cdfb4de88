package io.epochsink.coordinator.state;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.epochsink.protocol.v1.AdoptWatermark;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.AppendSlices;
import io.epochsink.protocol.v1.AssignRound;
import io.epochsink.protocol.v1.ChangeLayout;
import io.epochsink.protocol.v1.CommitEpoch;
import io.epochsink.protocol.v1.CommitterRecord;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.DrainNode;
import io.epochsink.protocol.v1.ExpireNode;
import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NoOperation;
import io.epochsink.protocol.v1.OpenRound;
import io.epochsink.protocol.v1.Rebalance;
import io.epochsink.protocol.v1.RegisterNode;
import io.epochsink.protocol.v1.SetStoreAccess;
import io.epochsink.protocol.v1.SubmitJob;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The fields that format version 1 defines. These tables never change.
 *
 * <p>A node of version 1 ignores later fields of the messages that it interprets, so they are removed before a record is
 * applied to a state of that version. Messages that it copies into the state whole, such as {@link JobSpec} and {@code
 * Checkpoint}, keep later fields on every node; a transition may read those only from version 2 on.
 */
final class Version1Records {
    /** The highest field number of each message that a transition interprets. */
    private static final Map<Descriptor, Integer> LAST_FIELD_NUMBERS = Map.ofEntries(
            Map.entry(LogRecord.getDescriptor(), 11),
            Map.entry(NoOperation.getDescriptor(), 0),
            Map.entry(RegisterNode.getDescriptor(), 2),
            Map.entry(ExpireNode.getDescriptor(), 2),
            Map.entry(DrainNode.getDescriptor(), 2),
            Map.entry(SetStoreAccess.getDescriptor(), 3),
            Map.entry(Rebalance.getDescriptor(), 0),
            Map.entry(SubmitJob.getDescriptor(), 2),
            Map.entry(AlterJob.getDescriptor(), 4),
            Map.entry(CoordinatorRecord.getDescriptor(), 7),
            Map.entry(OpenRound.getDescriptor(), 0),
            Map.entry(AssignRound.getDescriptor(), 2),
            Map.entry(AppendSlices.getDescriptor(), 1),
            Map.entry(CommitterRecord.getDescriptor(), 3),
            Map.entry(JobUpdate.getDescriptor(), 7),
            Map.entry(CommitEpoch.getDescriptor(), 2),
            Map.entry(AdoptWatermark.getDescriptor(), 6),
            Map.entry(ChangeLayout.getDescriptor(), 2));

    private static final int LAST_JOB_SPEC_FIELD_NUMBER = 15;

    private Version1Records() {}

    /** Returns {@code record} as a node of version 1 interprets it. */
    static LogRecord removeLaterFields(LogRecord record) {
        return (LogRecord) removeLaterFields(record, new ArrayList<>());
    }

    /** Returns the names of the fields of {@code record}, and of a spec that it submits, that version 1 lacks. */
    static List<String> listLaterFields(LogRecord record) {
        List<String> names = new ArrayList<>();
        removeLaterFields(record, names);
        record.getSubmitJob().getSpec().getAllFields().keySet().stream()
                .filter(field -> field.getNumber() > LAST_JOB_SPEC_FIELD_NUMBER)
                .forEach(field -> names.add(field.getName()));
        return names;
    }

    @CanIgnoreReturnValue
    private static Object removeLaterFields(Object value, List<String> removedNames) {
        if (value instanceof List<?> elements) {
            return elements.stream()
                    .map(element -> removeLaterFields(element, removedNames))
                    .toList();
        }
        if (!(value instanceof Message message)) {
            return value;
        }
        Integer lastFieldNumber = LAST_FIELD_NUMBERS.get(message.getDescriptorForType());
        if (lastFieldNumber == null) {
            return message;
        }
        Message.Builder result = message.newBuilderForType();
        for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet()) {
            if (field.getKey().getNumber() <= lastFieldNumber) {
                result.setField(field.getKey(), removeLaterFields(field.getValue(), removedNames));
            } else {
                removedNames.add(field.getKey().getName());
            }
        }
        return result.build();
    }
}

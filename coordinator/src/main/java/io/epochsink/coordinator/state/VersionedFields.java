package io.epochsink.coordinator.state;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobProto;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.SourceSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Interprets the field options {@code state_version} and {@code writer_version}. */
public final class VersionedFields {
    private static final Map<Integer, Set<Descriptor>> STORED_TYPES_BY_VERSION = new ConcurrentHashMap<>();

    private VersionedFields() {}

    /** Returns the names of the fields that {@code job} sets and a writer with {@code featureVersion} lacks. */
    public static List<String> listUnsupportedByWriter(JobState job, int featureVersion) {
        return findFieldNames(job, field -> field.getOptions().getExtension(JobProto.writerVersion) > featureVersion)
                .distinct()
                .toList();
    }

    /** Returns the names of the fields that {@code record} sets, at any depth, and {@code stateVersion} lacks. */
    static List<String> listLaterFields(LogRecord record, int stateVersion) {
        return findFieldNames(record, field -> getStateVersion(field) > stateVersion)
                .distinct()
                .toList();
    }

    /**
     * Returns {@code record} as a node whose latest version is {@code stateVersion} interprets it. Such a node ignores
     * later fields, except in the messages that it copies into the state whole, such as {@code Checkpoint}.
     */
    static LogRecord removeLaterFields(LogRecord record, int stateVersion) {
        Set<Descriptor> storedTypes = STORED_TYPES_BY_VERSION.computeIfAbsent(
                stateVersion, version -> findReachableTypes(ClusterState.getDescriptor(), version));
        return (LogRecord) removeLaterFields(record, stateVersion, storedTypes);
    }

    /** Returns {@code root} and the message types that it can contain in {@code stateVersion}. */
    static Set<Descriptor> findReachableTypes(Descriptor root, int stateVersion) {
        Set<Descriptor> types = new HashSet<>(Set.of(root));
        root.getFields().stream()
                .filter(field -> isMessage(field) && getStateVersion(field) <= stateVersion)
                .forEach(field -> types.addAll(findReachableTypes(field.getMessageType(), stateVersion)));
        return types;
    }

    static int getStateVersion(FieldDescriptor field) {
        return field.getOptions().getExtension(JobProto.stateVersion);
    }

    private static Object removeLaterFields(Object value, int stateVersion, Set<Descriptor> storedTypes) {
        if (value instanceof List<?> elements) {
            return elements.stream()
                    .map(element -> removeLaterFields(element, stateVersion, storedTypes))
                    .toList();
        }
        if (!(value instanceof Message message) || storedTypes.contains(message.getDescriptorForType())) {
            return value;
        }
        Message.Builder result = message.newBuilderForType();
        message.getAllFields().forEach((field, fieldValue) -> {
            if (getStateVersion(field) <= stateVersion) {
                result.setField(field, removeLaterFields(fieldValue, stateVersion, storedTypes));
            }
        });
        return result.build();
    }

    private static Stream<String> findFieldNames(Object value, Predicate<FieldDescriptor> filter) {
        if (value instanceof List<?> elements) {
            return elements.stream().flatMap(element -> findFieldNames(element, filter));
        }
        return ((Message) value).getAllFields().entrySet().stream().flatMap(entry -> {
            if (filter.test(entry.getKey())) {
                return getDisplayNames(entry.getKey(), entry.getValue());
            }
            return canContainField(entry.getKey(), filter) ? findFieldNames(entry.getValue(), filter) : Stream.empty();
        });
    }

    /** Spares the search a visit of each of a job's slices. */
    private static boolean canContainField(FieldDescriptor parent, Predicate<FieldDescriptor> filter) {
        return isMessage(parent)
                && parent.getMessageType().getFields().stream()
                        .anyMatch(field -> filter.test(field) || canContainField(field, filter));
    }

    /** A repeated field of {@link SourceSpec} stands for the options that it lists. */
    private static Stream<String> getDisplayNames(FieldDescriptor field, Object value) {
        return field.getContainingType().equals(SourceSpec.getDescriptor()) && value instanceof List<?> options
                ? options.stream().map(option -> "source." + option)
                : Stream.of(field.getName());
    }

    private static boolean isMessage(FieldDescriptor field) {
        return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
    }
}

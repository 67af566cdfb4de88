package io.epochsink.table.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.v1.PartitionSummary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.avro.InternalWriter;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.NaNUtil;

/** The distinct partitions of one manifest's files, of which there are usually one or two. */
final class ManifestPartitions {
    private final Types.StructType type;
    private final DatumWriter<StructLike> writer;
    private final Map<List<PartitionValue>, ByteString> encodings = new HashMap<>();
    private final List<StructLike> partitions = new ArrayList<>();

    ManifestPartitions(Types.StructType type, org.apache.avro.Schema avroType) {
        this.type = type;
        writer = InternalWriter.create(avroType);
    }

    /** Returns the Avro encoding of the file's partition. Throws {@link InvalidJobException} if it is malformed. */
    ByteString encodePartition(StagedFile file) throws IOException {
        ByteString encoding = encodings.get(file.getPartitionList());
        if (encoding == null) {
            StructLike partition = decodePartition(file);
            ByteString.Output bytes = ByteString.newOutput();
            BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
            try {
                writer.write(partition, out);
            } catch (IllegalArgumentException e) {
                throw refusePartition(file, e);
            }
            encoding = bytes.toByteString();
            encodings.put(file.getPartitionList(), encoding);
            partitions.add(partition);
        }
        return encoding;
    }

    List<PartitionSummary> summarizeFields() {
        return IntStream.range(0, type.fields().size())
                .mapToObj(this::summarizeField)
                .toList();
    }

    private PartitionSummary summarizeField(int index) {
        Type.PrimitiveType fieldType = type.fields().get(index).type().asPrimitiveType();
        PartitionSummary.Builder summary = PartitionSummary.newBuilder().setContainsNan(false);
        TreeSet<Object> values = new TreeSet<>(Comparators.forType(fieldType));
        for (StructLike partition : partitions) {
            Object value = partition.get(index, Object.class);
            if (value == null) {
                summary.setContainsNull(true);
            } else if (NaNUtil.isNaN(value)) {
                summary.setContainsNan(true);
            } else {
                values.add(value);
            }
        }
        if (!values.isEmpty()) {
            summary.setLowerBound(ByteString.copyFrom(
                            Conversions.toByteBuffer(fieldType, values.first()).duplicate()))
                    .setUpperBound(ByteString.copyFrom(
                            Conversions.toByteBuffer(fieldType, values.last()).duplicate()));
        }
        return summary.build();
    }

    private StructLike decodePartition(StagedFile file) {
        PartitionData partition = new PartitionData(type);
        try {
            checkArgument(
                    file.getPartitionCount() == partition.size(),
                    "it has %s values, expected %s",
                    file.getPartitionCount(),
                    partition.size());
            for (int index = 0; index < partition.size(); index++) {
                PartitionValue value = file.getPartition(index);
                if (value.hasValue()) {
                    checkArgument(
                            StagedFileChecks.isValidValue(partition.getType(index), value.getValue()),
                            "value %s is not a serialized %s",
                            index,
                            partition.getType(index));
                    Object decoded = Conversions.fromByteBuffer(
                            partition.getType(index),
                            ByteBuffer.wrap(value.getValue().toByteArray()));
                    partition.set(index, decoded instanceof CharSequence text ? text.toString() : decoded);
                }
            }
        } catch (IllegalArgumentException e) {
            throw refusePartition(file, e);
        }
        return partition;
    }

    private static InvalidJobException refusePartition(StagedFile file, IllegalArgumentException cause) {
        return new InvalidJobException(
                "The partition of staged file " + file.getName() + " is invalid: " + cause.getMessage());
    }
}

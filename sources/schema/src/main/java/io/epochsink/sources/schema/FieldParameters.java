package io.epochsink.sources.schema;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FieldOptions;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.squareup.wire.schema.internal.parser.OptionElement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The {@code params} of the field option {@code confluent.field_meta}, which declare a decimal's precision and scale. */
final class FieldParameters {
    // Field numbers in confluent/meta.proto.
    private static final int FIELD_META = 1088;
    private static final int PARAMS = 2;
    private static final int KEY = 1;
    private static final int VALUE = 2;

    private FieldParameters() {}

    /** Returns the parameters among the options of a {@code .proto} text, as a compiled descriptor has them. */
    static FieldOptions encodeOptions(List<OptionElement> options) {
        UnknownFieldSet.Builder meta = UnknownFieldSet.newBuilder();
        for (OptionElement option : options) {
            if (option.getName().endsWith("confluent.field_meta")
                    && option.getValue() instanceof Map<?, ?> values
                    && values.get("params") instanceof List<?> parameters) {
                for (Object parameter : parameters) {
                    if (parameter instanceof Map<?, ?> entry) {
                        ByteString key = encodeField(KEY, ByteString.copyFromUtf8(String.valueOf(entry.get("key"))))
                                .toByteString();
                        ByteString value = encodeField(
                                        VALUE, ByteString.copyFromUtf8(String.valueOf(entry.get("value"))))
                                .toByteString();
                        meta.mergeFrom(encodeField(PARAMS, key.concat(value)));
                    }
                }
            }
        }
        return FieldOptions.newBuilder()
                .setUnknownFields(encodeField(FIELD_META, meta.build().toByteString()))
                .build();
    }

    static Map<String, String> decodeOptions(FieldOptions options) {
        Map<String, String> parameters = new HashMap<>();
        try {
            UnknownFieldSet meta = UnknownFieldSet.parseFrom(getContent(options.getUnknownFields(), FIELD_META));
            for (ByteString parameter : meta.getField(PARAMS).getLengthDelimitedList()) {
                UnknownFieldSet entry = UnknownFieldSet.parseFrom(parameter);
                parameters.put(
                        getContent(entry, KEY).toStringUtf8(),
                        getContent(entry, VALUE).toStringUtf8());
            }
        } catch (InvalidProtocolBufferException e) {
            throw new SchemaException(
                    SchemaException.Reason.INVALID, "invalid confluent.field_meta: " + e.getMessage());
        }
        return parameters;
    }

    private static ByteString getContent(UnknownFieldSet fields, int number) {
        return ByteString.copyFrom(fields.getField(number).getLengthDelimitedList());
    }

    private static UnknownFieldSet encodeField(int number, ByteString content) {
        return UnknownFieldSet.newBuilder()
                .addField(
                        number,
                        UnknownFieldSet.Field.newBuilder()
                                .addLengthDelimited(content)
                                .build())
                .build();
    }
}

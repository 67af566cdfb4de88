package io.epochsink.parquet;

import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.UUIDType;

/** How an Iceberg primitive type is stored in Parquet. */
record PrimitiveMapping(PhysicalType physicalType, int valueWidth) {
    private static final PrimitiveMapping INT32 = new PrimitiveMapping(PhysicalType.INT32, Integer.BYTES);
    private static final PrimitiveMapping INT64 = new PrimitiveMapping(PhysicalType.INT64, Long.BYTES);
    private static final int MAX_INT32_PRECISION = 9;
    private static final int MAX_INT64_PRECISION = 18;
    private static final int UUID_BYTES = 16;

    /** Sets the physical and logical type of {@code element}. */
    static PrimitiveMapping annotateElement(SchemaElement element, Type type) {
        PrimitiveMapping mapping = selectMapping(type);
        element.setType(mapping.physicalType.getThriftType());
        if (element.getType() == org.apache.parquet.format.Type.FIXED_LEN_BYTE_ARRAY) {
            element.setType_length(mapping.valueWidth);
        }
        TimeUnit micros = TimeUnit.MICROS(new MicroSeconds());
        switch (type.typeId()) {
            case STRING ->
                element.setConverted_type(ConvertedType.UTF8).setLogicalType(LogicalType.STRING(new StringType()));
            case DATE -> element.setConverted_type(ConvertedType.DATE).setLogicalType(LogicalType.DATE(new DateType()));
            case TIME ->
                element.setConverted_type(ConvertedType.TIME_MICROS)
                        .setLogicalType(LogicalType.TIME(new TimeType(false, micros)));
            case TIMESTAMP ->
                element.setConverted_type(ConvertedType.TIMESTAMP_MICROS)
                        .setLogicalType(LogicalType.TIMESTAMP(
                                new TimestampType(((Types.TimestampType) type).shouldAdjustToUTC(), micros)));
            case UUID -> element.setLogicalType(LogicalType.UUID(new UUIDType()));
            case DECIMAL -> {
                Types.DecimalType decimal = (Types.DecimalType) type;
                element.setConverted_type(ConvertedType.DECIMAL)
                        .setScale(decimal.scale())
                        .setPrecision(decimal.precision())
                        .setLogicalType(LogicalType.DECIMAL(new DecimalType(decimal.scale(), decimal.precision())));
            }
            default -> {}
        }
        return mapping;
    }

    private static PrimitiveMapping selectMapping(Type type) {
        return switch (type.typeId()) {
            case BOOLEAN -> new PrimitiveMapping(PhysicalType.BOOLEAN, 1);
            case INTEGER, DATE -> INT32;
            case LONG, TIME, TIMESTAMP -> INT64;
            case FLOAT -> new PrimitiveMapping(PhysicalType.FLOAT, Float.BYTES);
            case DOUBLE -> new PrimitiveMapping(PhysicalType.DOUBLE, Double.BYTES);
            case STRING, BINARY -> new PrimitiveMapping(PhysicalType.BYTE_ARRAY, 0);
            case UUID -> new PrimitiveMapping(PhysicalType.FIXED, UUID_BYTES);
            case FIXED -> new PrimitiveMapping(PhysicalType.FIXED, ((Types.FixedType) type).length());
            case DECIMAL -> {
                int precision = ((Types.DecimalType) type).precision();
                if (precision <= MAX_INT64_PRECISION) {
                    yield precision <= MAX_INT32_PRECISION ? INT32 : INT64;
                }
                yield new PrimitiveMapping(PhysicalType.SIGNED_FIXED, TypeUtil.decimalRequiredBytes(precision));
            }
            default ->
                throw new IllegalArgumentException(
                        "Cannot write type " + type + ": only the types of Iceberg format version 2 are supported");
        };
    }
}

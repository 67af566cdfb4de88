/**
 * An in-memory Parquet encoder for Iceberg data files, without Hadoop. journal/parquet-encoding.md says why it does not
 * use parquet-java's writer.
 *
 * <p>A row is an {@code Object[]} with one element per field of the schema, or null for a null value:
 *
 * <ul>
 *   <li>boolean, float, double and decimal: {@code Boolean}, {@code Float}, {@code Double}, and {@code BigDecimal} with
 *       the column's scale;
 *   <li>int and date: {@code Integer}; long, time and timestamps: {@code Long};
 *   <li>string (UTF-8), binary, fixed and uuid: {@code byte[]};
 *   <li>struct and list: {@code Object[]}; map: an {@code Object[]} of entries, each an {@code Object[]} of key and
 *       value.
 * </ul>
 *
 * Callers validate rows: a value of the wrong type leaves a writer unusable.
 */
package io.epochsink.parquet;

/**
 * An in-memory Parquet encoder for Iceberg data files, without Hadoop. Rows are written to a {@link
 * io.epochsink.parquet.ColumnBatch}, which sorts them into blocks, and a {@link io.epochsink.parquet.ParquetFileWriter}
 * encodes the blocks of one file. journal/parquet-encoding.md says why it does not use parquet-java's writer.
 */
package io.epochsink.parquet;

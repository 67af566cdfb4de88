/**
 * Turns an epoch's records into Parquet files in object storage: decoding and validation, partitioning, dead letters
 * and upload. docs/records.md defines which records are valid.
 */
package io.epochsink.writer.staging;

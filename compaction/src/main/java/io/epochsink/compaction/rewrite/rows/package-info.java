/** Reads, sorts and writes the rows of data files, with Iceberg's and parquet-java's codecs. */
package io.epochsink.compaction.rewrite.rows;

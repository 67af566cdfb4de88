/** Reads, sorts and writes final files column by column. journal/columnar-compaction.md has the design. */
package io.epochsink.compaction.rewrite.columns;

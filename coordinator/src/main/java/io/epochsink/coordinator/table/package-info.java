/**
 * The committer of one table: the second phase of the commit, for every job that writes to the table. It performs no
 * I/O.
 */
package io.epochsink.coordinator.table;

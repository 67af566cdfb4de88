/** The commit log: the states of a table, one for each interval, which outlive the table's own snapshots. */
package io.epochsink.table.history;

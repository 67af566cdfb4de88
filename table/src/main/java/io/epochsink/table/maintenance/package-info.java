/** The files that maintenance reads, lists and commits. Its planners are in the coordinator. */
package io.epochsink.table.maintenance;

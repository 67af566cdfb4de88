/** Reads the dead letters of committed epochs from the ledger, for a request to the dead-letter table. */
package io.epochsink.table.deadletter;

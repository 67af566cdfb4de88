/** The ledger: one immutable object for each epoch of each job, linked by digests. It outlives snapshots. */
package io.epochsink.table.ledger;

/** Snapshot expiry, manifest merging, compaction, orphan removal and ledger trimming. See docs/maintenance.md. */
package io.epochsink.table.maintenance;

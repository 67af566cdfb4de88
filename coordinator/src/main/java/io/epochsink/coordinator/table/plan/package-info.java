/**
 * The planners of a table's maintenance: expiry, rewrites, and the deletion of files. They decide from views, emit
 * intents, and perform no I/O. See docs/maintenance.md.
 */
package io.epochsink.coordinator.table.plan;

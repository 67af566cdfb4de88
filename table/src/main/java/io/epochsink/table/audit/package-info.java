/** The {@code audit} command, which reconciles a table with its ledger and needs no coordinator. */
package io.epochsink.table.audit;

/** Publishes the dead letters of committed epochs to the dead-letter table. */
package io.epochsink.table.deadletter;

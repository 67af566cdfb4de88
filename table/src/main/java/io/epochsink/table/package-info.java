/** The implementation of {@link io.epochsink.table.api} on Apache Iceberg. */
package io.epochsink.table;

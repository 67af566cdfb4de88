/** The simulated table service: an Iceberg REST catalog and an S3 endpoint with seeded latency and faults. */
package io.epochsink.tablesim;

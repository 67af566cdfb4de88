/** Object storage, configured by Iceberg's standard properties, and the schema of dead-letter tables. */
package io.epochsink.storage;

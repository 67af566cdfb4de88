/** The Iceberg REST catalog, its commit timing and its commit history. */
package io.epochsink.tablesim.catalog;

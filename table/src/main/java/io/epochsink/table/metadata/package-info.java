/** What epochsink stores in and beside a table: file names, manifests, manifest lists and table properties. */
package io.epochsink.table.metadata;

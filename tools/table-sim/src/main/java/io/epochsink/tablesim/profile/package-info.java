/** Models of hosted catalogs, as layers over the reference catalog and the S3 API. docs/table-sim.md names their sources. */
package io.epochsink.tablesim.profile;

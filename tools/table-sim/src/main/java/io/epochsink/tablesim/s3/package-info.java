/** The subset of the S3 API that Iceberg clients use, and its sharding. */
package io.epochsink.tablesim.s3;

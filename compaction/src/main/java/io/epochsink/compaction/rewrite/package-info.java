/** The execution of a rewrite task: it reads and writes object storage, in any process, and never calls the catalog. */
package io.epochsink.compaction.rewrite;

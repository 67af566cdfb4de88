/** Reads the rows of data files, and finds those that delete files name. */
package io.epochsink.table.rows;

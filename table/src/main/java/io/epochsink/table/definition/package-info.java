/** The table that a job file defines, and the checks that a job can write to an existing one. */
package io.epochsink.table.definition;

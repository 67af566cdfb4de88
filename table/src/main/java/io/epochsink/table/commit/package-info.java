/** Views of a table, and requests that are pinned to a view. Nothing in this package deletes a file. */
package io.epochsink.table.commit;

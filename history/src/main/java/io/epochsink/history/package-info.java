/** Serves the commit logs of tables through Iceberg's REST protocol, for time travel and for streams. */
package io.epochsink.history;

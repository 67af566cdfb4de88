/** What writers, the catalog and readers recorded during a run. */
package io.epochsink.harness.history;

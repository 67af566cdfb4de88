/** The commands cluster, bench, bench-part and demo. */
package io.epochsink.harness;

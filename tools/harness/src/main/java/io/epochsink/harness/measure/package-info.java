/** The figures of a run, computed from its histories. */
package io.epochsink.harness.measure;

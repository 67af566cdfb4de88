/** Checks of the promises P1 to P8 against a run's histories. They share no logic with the commit path. */
package io.epochsink.harness.check;

/** Checks of what happens to tables and their files. They use the simulated store's own records, and no logic of the product. */
package io.epochsink.simulation.check;

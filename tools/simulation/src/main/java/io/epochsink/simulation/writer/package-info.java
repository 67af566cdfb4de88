/** The sources, applications, disks and stagers around the production writer library. */
package io.epochsink.simulation.writer;

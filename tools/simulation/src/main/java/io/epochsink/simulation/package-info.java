/**
 * Runs the production writers, job coordinators and table committers on one thread, with a simulated clock, network,
 * disk, replicated log and catalog. One seed determines everything.
 */
package io.epochsink.simulation;

/** Fault injection, latency settings and request counters. */
package io.epochsink.tablesim.control;

/** The HTTP port of coordinators and writers, and the JSON form of status messages. */
package io.epochsink.monitoring;

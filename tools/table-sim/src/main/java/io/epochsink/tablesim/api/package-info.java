/** The types of the control API and its client. */
package io.epochsink.tablesim.api;

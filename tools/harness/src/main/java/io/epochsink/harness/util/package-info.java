/** JSON, time and thread utilities of the harness. */
package io.epochsink.harness.util;

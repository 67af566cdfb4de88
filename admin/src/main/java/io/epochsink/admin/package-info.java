/** Job files, the administration client, and the commands that use them. */
package io.epochsink.admin;

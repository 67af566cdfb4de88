/** The command that saves dead letters which now fit their table. See journal/dead-letter-replay.md. */
package io.epochsink.replay;

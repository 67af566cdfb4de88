/** The entry point of every process: command dispatch, error reporting and logging. */
package io.epochsink.cli;

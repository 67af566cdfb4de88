/** The evaluation of a job's filter and computed columns. See journal/expressions.md. */
package io.epochsink.writer.expression;

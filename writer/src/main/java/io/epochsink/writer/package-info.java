/**
 * The writer library: appends records to a job, which commits each of them exactly once to an Iceberg table.
 *
 * <p>A process opens one {@link io.epochsink.writer.WriterClient} and starts a {@link io.epochsink.writer.Writer} for
 * each of its writer ids. The job's coordinator assigns slices to each writer. For each slice the {@link
 * io.epochsink.writer.WriterListener} receives a {@link io.epochsink.writer.SliceWriter}, which names the offset from
 * which the application reads that slice of its source.
 *
 * <p>The application has one obligation: a record must be readable again at the same slice and offset until it is
 * reported saved.
 *
 * <p>The subpackages are internal, except for {@link io.epochsink.writer.staging.RowEncoder}.
 */
package io.epochsink.writer;

package io.epochsink.compaction.rewrite.columns;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectUpload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rewrites that are large enough for a background encoder and for concurrent parts of an upload. */
class ParallelRewriteTest {
    private static final Schema SCHEMA = new Schema(
            required(1, "key", Types.LongType.get()),
            optional(2, "content", Types.BinaryType.get()),
            optional(3, "amounts", Types.ListType.ofOptional(4, Types.DoubleType.get())));
    private static final int THREAD_COUNT = 4;
    private static final long SLAB_BYTES = 12 << 20;
    private static final long SORT_BUFFER_BYTES = 2 << 20;

    @TempDir
    Path directory;

    private final Random random = new Random(1);
    private final AtomicInteger openUploadCount = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedPartFailsTheRewriteAndItsRetryHasEveryRow(boolean isSorted) throws IOException {
        SortOrder order = isSorted ? SortOrder.builderFor(SCHEMA).asc("key").build() : SortOrder.unsorted();
        OutputFormat format = new OutputFormat(SCHEMA, order, Map.of("write.parquet.row-group-size-bytes", "3000000"));
        try (TestFiles files = new TestFiles(directory, SORT_BUFFER_BYTES, SLAB_BYTES, THREAD_COUNT);
                ColumnRewriter rewriter = new ColumnRewriter(files.slabs, SORT_BUFFER_BYTES)) {
            List<DataFile> inputs = new ArrayList<>();
            for (int index = 0; index < 6; index++) {
                inputs.add(files.writeFile(format, drawRows()));
            }
            List<StructLike> expected = files.readRows(inputs, SCHEMA);
            if (isSorted) {
                expected.sort(Comparator.comparing(row -> row.get(0, Long.class)));
            }

            for (int partNumber = 1; partNumber <= 4; partNumber++) {
                ObjectStorage failing = createStorage(files.storage, partNumber);
                assertThatThrownBy(() -> rewriteFiles(rewriter, failing, inputs, format))
                        .hasRootCauseMessage("Injected failure of part " + partNumber);
                assertThat(openUploadCount).hasValue(0);
                assertThat(files.slabs.getAvailableBytes()).isEqualTo(SLAB_BYTES);
            }
            List<DataFile> outputs = rewriteFiles(rewriter, createStorage(files.storage, 0), inputs, format);

            assertThat(files.readRows(outputs, SCHEMA)).isEqualTo(expected);
        }
    }

    private List<StructLike> drawRows() {
        List<StructLike> rows = new ArrayList<>();
        for (int index = 0; index < 5_000; index++) {
            byte[] content = new byte[random.nextInt(2_000)];
            random.nextBytes(content);
            StructLike row = GenericRecord.create(SCHEMA);
            row.set(0, (long) random.nextInt(5_000));
            row.set(1, index % 50 == 0 ? null : ByteBuffer.wrap(content));
            row.set(2, random.doubles(index % 4).boxed().toList());
            rows.add(row);
        }
        return rows;
    }

    private List<DataFile> rewriteFiles(
            ColumnRewriter rewriter, ObjectStorage storage, List<DataFile> inputs, OutputFormat format) {
        return rewriter.rewriteFiles(
                inputs.stream()
                        .map(file -> new ColumnRewriter.Input(file, new BitSet()))
                        .toList(),
                format,
                new ColumnRewriter.Output(
                        DataFiles.builder(PartitionSpec.unpartitioned()),
                        () -> "file:" + directory.resolve(UUID.randomUUID() + "-f.parquet"),
                        Long.MAX_VALUE),
                new ColumnRewriter.Resources(storage, "table", THREAD_COUNT, byteCount -> {}));
    }

    /** Part numbers start at 1, so no part fails if {@code failingPartNumber} is 0. */
    private ObjectStorage createStorage(ObjectStorage storage, int failingPartNumber) {
        return Reflection.newProxy(
                ObjectStorage.class,
                (proxy, method, arguments) -> method.getName().equals("startUpload")
                        ? new ConcurrentUpload(storage.startUpload((String) arguments[0]), failingPartNumber)
                        : method.invoke(storage, arguments));
    }

    /** As with S3, the call that writes a part reads its buffer. A local upload would read it in {@link #preparePart}. */
    private final class ConcurrentUpload implements ObjectUpload {
        private final ObjectUpload target;
        private final int failingPartNumber;
        private final Map<Integer, byte[]> partsByNumber = new ConcurrentSkipListMap<>();
        private int partCount;

        ConcurrentUpload(ObjectUpload target, int failingPartNumber) {
            this.target = target;
            this.failingPartNumber = failingPartNumber;
            openUploadCount.incrementAndGet();
        }

        @Override
        public void writePart(byte[] content) {
            preparePart(content).run();
        }

        @Override
        public Runnable preparePart(byte[] content) {
            int partNumber = ++partCount;
            return () -> {
                if (partNumber == failingPartNumber) {
                    throw new UncheckedIOException(new IOException("Injected failure of part " + partNumber));
                }
                partsByNumber.put(partNumber, content.clone());
            };
        }

        @Override
        public void completeUpload() {
            partsByNumber.values().forEach(target::writePart);
            target.completeUpload();
        }

        @Override
        public void close() {
            target.close();
            openUploadCount.decrementAndGet();
        }
    }
}

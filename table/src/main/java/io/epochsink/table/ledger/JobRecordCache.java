package io.epochsink.table.ledger;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import io.epochsink.storage.StoredObject;
import java.util.function.Supplier;

/**
 * The job records that a node has read, so that a new committer only lists them. A record's name has the hash of its
 * content, and the key also has its size and time, so an entry is never outdated. Thread-safe.
 */
public final class JobRecordCache {
    /** The records of a table with fewer jobs take one round trip, and would only displace others. */
    public static final int MIN_JOB_COUNT = 2;

    private static final long MAX_STORED_BYTES = 4 << 20;

    private final Cache<StoredObject, JobRecord> records = CacheBuilder.newBuilder()
            .maximumWeight(MAX_STORED_BYTES)
            .<StoredObject, JobRecord>weigher((object, record) -> Ints.saturatedCast(object.sizeBytes()))
            .build();

    /** It does not wait for another thread's read of {@code object}, which may hang. */
    JobRecord getOrRead(StoredObject object, Supplier<JobRecord> reader) {
        JobRecord record = records.getIfPresent(object);
        if (record == null) {
            record = reader.get();
            records.put(object, record);
        }
        return record;
    }
}

# Avro, Protobuf and mapping

No ordinary topic could be read: Avro, Protobuf, a renamed field and a new field all became dead letters. The options below were
compared by reading, and only the chosen ones were built.

## Where a record is decoded

| Option | Assessment |
|---|---|
| Convert to JSON or a typed row in the source | Decodes twice, loses the original bytes of a dead letter, and binds a logged record to a schema that the table may no longer have |
| Log the schema with the records | Every segment and slice would need its own copy |
| **Log the original bytes, and decode at staging** | Chosen |

Staging must then not wait for the registry. So a source appends a record only once its schema is cached. Only a replay after a
restart misses the cache; it waits 2 s, and then the writer drops its log and reads the source again, which waits with a reason in
status. Logged bytes depend on the job's format, so `payload_digest` keeps them from being replayed after an update changes it.

## The formats' own readers

Avro and protobuf-java parse and validate the schemas, and Wire parses `.proto` text. Their generic readers are not used:
they build an object per value before any limit can apply, so a 4 MiB record of empty messages is outside any memory budget.
A schema and the table's columns are compiled into a tree of readers that write straight to the columns.

The generic readers are the reference in tests: 40 random schemas per format, each with 40 valid and 40 corrupted records. That found one
difference, which was kept: protobuf-java refuses invalid UTF-8 in an occurrence that a later one replaces, which this decoder never reads.

## Keeping values in their columns

- Spark names a union's members by index. Inserting a branch then moves values to another column, so they are named by type.
- A renamed Protobuf field would become a second column. Asking the registry for a subject's earlier names costs a request per
  version and process, and does not work for a schema file. The number was kept in the column's comment instead, which [failed between topics](field-binding.md).
- The layout lists the table's former names, so a writer follows a rename, and makes a dead letter for a dropped name rather than
  a request that would stop its job.

## Throughput

`epochsink bench-sources --sources avro,protobuf`, events per CPU second of the writer process, JIT compilation included. These are
single runs on a shared 32-core machine at a load average of 35 to 90, which inflates CPU time. The goal for Avro is 500,000.

| | Avro | Protobuf |
|---|---|---|
| 10 columns (249 B as JSON), 8.6 million events | 289,000 | 243,000 |
| The same with C2 | 274,000 | 241,000 |
| 16 KiB, 66,000 events | 5,080 | 4,740 |

The goal is missed on that machine, and no idle one was measured. By async-profiler, Avro decoding with its column writes is 18% of
the CPU. The rest is common to all formats: Parquet pages and zstd 14%, the Kafka client 12%, appending to the log 10%, reading it back and
batching rows 10%, garbage collection 8%, and JIT compilation 8%. So a faster decoder alone cannot close the gap.

## Digits below a microsecond

Iceberg's timestamps of format version 2 have microseconds. Dropping further digits by default would save another value than the one sent,
without a trace, so such a record is a dead letter unless the job sets `truncate_timestamps`.

# Building and sending a commit

## Problem

The whole overhead of an epoch, outside the catalog call, has a budget of 60 ms. Iceberg's stock append costs 47 ms at 100
snapshots, and after a resend it can move `main` back or delete the manifests of a snapshot that landed. Running stock
appends on a local `TableOperations` is safe, and costs 40 ms.

## Decisions

**Snapshots are built directly.** `RequestBuilder` writes the manifest list from a cached list of its parent, and sends the
updates with two requirements. No Iceberg code that can delete a file is on the path.

**REST calls use Iceberg's HTTP client and authentication, but not `RESTCatalog`.** `TableOperations.commit` needs the
resulting metadata, whose construction is linear in the snapshots and fails if the local clock is a minute behind the
table's log. It then parses the metadata in the response, which we may not trust. The price: per-table tokens and vended
storage credentials are not used. Writers never call the catalog, so they could not use them anyway. Other catalogs get the
same request through Iceberg's `CatalogHandlers`.

**Epoch manifests were at first encoded straight from the reports.** A profile of `writeEpoch` put 69% of its Java samples in building
and walking Iceberg's statistics maps. CPU for one manifest of 400 files and 10 columns, warm:

| Encoder | Codec | CPU | Size | Commit |
|---|---|---|---|---|
| Iceberg's `ManifestWriter` | deflate 1 | 7.9 ms | about 80 KB | f602d2e |
| Direct | deflate 1 | 4.7 ms | 81 KB | 76970ad |
| Direct | zstd 1 | about 2.4 ms (the codec alone takes 0.65 ms) | 62 KB | not built |
| **Direct** | **none** | about 1.8 ms (deflate alone takes 3.0 ms) | 178 KB | 6e711b4 |

I expected the direct encoder alone to be enough; deflate was the larger half of what remained. The extra 100 KB take 0.8 ms
at 1 Gbit/s, and these manifests are replaced within seconds. zstd was not chosen because only deflate and no compression
are mandatory for an Avro reader. Rewritten manifests are off the commit path, and keep Iceberg's writer and deflate.

The test that compares both encoders found that a string partition value could not be written at all, in either.

**With few files per epoch, Iceberg's writer replaced that encoder.** Mean CPU time of 290 calls, and size:

| Files, columns | Direct, uncompressed | Iceberg's writer, deflate 1 |
|---|---|---|
| 8, 10 | 0.2 ms, 7 KB | 0.7 ms, 9 KB |
| 8, 300 | 0.9 ms, 98 KB | 4.1 ms, 61 KB |
| 400, 10 | 2.3 ms, 152 KB | 5.6 ms, 69 KB |

Half a millisecond does not justify code that depends on the order of Avro fields. Manifest lists keep their own encoder,
because Iceberg's is not public.

**Manifests, ledger entries and manifest lists use the writers' hedged uploader,** because two PUTs in sequence are on the
path. Its gain here was not measured separately.

## Result

`CommitPathBenchmark`, medians in ms of the last quarter of a run, including the embedded simulator's share. The machine had
32 cores and a load average of 20 to 70, so these are upper bounds, and they are too noisy to separate the steps above.

| Jobs of 400 files | Version | `writeEpoch` | `buildRequest` | `loadTable` | Unchanged `loadTable` | Metadata |
|---|---|---|---|---|---|---|
| 1 | first | 14.4 | 3.3 | 4.7 | 2.2 | 134 KB |
| 1 | final | 9.4 | 3.5 | 4.8 | 1.8 | 134 KB |
| 60 | first | 12.1 | 6.8 | 9.9 | 3.2 | 565 KB |
| 60 | final | 7.6 | 5.7 | 9.9 | 2.4 | 562 KB |

What remains of a load is the parsing of every retained snapshot. `snapshots=refs` would avoid it, but expiry and rollback
detection need the snapshots.

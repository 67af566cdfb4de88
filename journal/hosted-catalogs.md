# Hosted catalogs

## Problem

By their documentation and users' reports, epochsink could not create a table on Glue's REST endpoint or run on S3 Tables, and the package lacked Glue's client.

## Choices

- **Profiles are layers over the reference catalog,** which edit JSON. So faults, latency and the commit history work on each, and the reference path has no branch for them.
- **Glue's location** is sent only after a refusal that names it. Sending the namespace's location always would override the layouts of Lakekeeper, Unity and S3 Tables.
- **A table bucket lists as empty.** Its three listings are of other clients' commit attempts, of staged files before a HEAD, and of orphans. Each is correct with an
  empty result. A ledger's listing is not, so a ledger in a table bucket is refused.
- **Hive's client is 3.1.3.** With the jars of 4.1, Iceberg 1.12 fails on a missing field of `HiveConf`.

## Default settings

One job ran for 390 epochs of 1 s on each service, with one coordinator. Each table's rows equalled the input, and `audit` passed.

| Service | Snapshots at epoch 130, 260, 390 | Metadata, KB |
|---|---|---|
| Unity Catalog, with vended credentials | 148, 152, 152 | 158, 162, 162 |
| Hive Metastore | 143, 151, 152 | 135, 142, 143 |
| Glue on moto | 143, 152, 152 | 129, 136, 136 |
| Profiles `glue` and `polaris` | 143, 151, 152 | 128, 135, 136 |
| Profiles `s3-tables` and `lakekeeper` | 143, 151, 152 | 135, 142, 142 |

The first such run on Unity Catalog failed at submission, on an overloaded machine. Unity had stored the table twice, and answered every load with status 500. A retry of the
command had evidently overlapped the first creation. A node now sends one creation of a name at a time. Two nodes can still race.

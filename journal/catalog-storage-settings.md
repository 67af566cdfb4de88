# Storage settings from the catalog

## Problem

A REST catalog can require a KMS key, an endpoint or no deletion, for all tables or for one. Writers and compactors never call
the catalog, and every process used only its own properties.

## Options

| Option | Outcome |
|---|---|
| Refuse every such catalog | Lakekeeper sends these settings routinely. |
| Writers load the table | A thousand more catalog clients, each with a catalog credential. |
| A registry of settings by location prefix | The fewest changes, but two tables can share `write.data.path` with different keys. |
| **An allowlist of settings in the layout and in each rewrite task** | Chosen. A change of the layout already opens a round. |

Only the last was built. The layout is replicated state, so the list holds no credential, and `s3.sse.type=custom`, whose key is a
secret, is refused. It is a sorted list and not a map, because an older node compares unknown fields by their bytes.

Writers store dead letters with the main table's settings, because one load must yield a job's layout. A dead-letter table with
further settings is refused when it is linked. A later change of its settings alone does not reach writers.

# Two releases on one log

During an upgrade, nodes of two releases apply the same records. The earlier release ignores a field that it does not know,
and stops at a record with a later `format_version`.

| Option | Result |
|---|---|
| Each proposer marks a record that uses a new feature with version 2, once all nodes support that | Rejected by reasoning: one forgotten mark makes the states diverge silently. |
| The state has the version, and one record raises it | Chosen. No node of the earlier release applies anything after that record. Before it, later fields are removed from every record by one table of field numbers. |

The record is proposed only when every Raft member has reported the new version in a probe. The registered nodes alone
would not do: an old node that was expired for a moment would be locked out. A node proposes it before its own registration,
so a new cluster never serves in version 1.

What the table cannot catch is a new effect of an old field. Such a transition must test the state's version itself.

## Version 3

The table had one highest field number for each message, and covered neither a source's options nor writers: a gzip job on an old owner lost
its position, and an old writer ignored a new key. Each field now declares its versions as options in the `.proto` file, and a test compares
the fields without one to those of release 0.2.0, so a forgotten mark fails the build. A list of feature names in `Hello` was rejected, because
only two releases run together and one number describes both.

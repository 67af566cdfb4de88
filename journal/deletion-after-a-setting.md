# Two open bugs of maintenance that were examined and left

## Files are deleted for up to 14 s after `gc.enabled=false` or a rollback

The 14 s are a view of up to 10 s and a replica's lag of 4 s. While the catalog answers, a view is at most about 2 s old.

| Option | Verdict |
|---|---|
| Load the table before each deletion | Not built. It shortens the window to a load, a replica's lag and a `DELETE`, so the workaround stays. It adds catalog calls, and a throttled catalog would starve the sweep. |
| Make the deletion conditional | No request to object storage can assert a state of the catalog. |

`CleanupTest.noFileIsDeletedAfterGarbageCollectionIsTurnedOff` sets the property while storage holds a `DELETE`. The committer has seen the same replies as without that change, and the request has left, so no committer can pass it.
Two attempts to show this on real processes, with a stopped coordinator, saw no deletion. Neither confirmed that a request was held, so they show nothing.

## Staged dead letters lack the dead-letter table's own encryption

No fix was built. Writers learn storage settings only from their layout, which comes from the main table alone. A fix needs a layout field with a second set of settings, a load of the dead-letter table before each job starts, and a new round when its key changes.
It could also stop jobs that work today: staged files are in the ledger's bucket, where writers may not be allowed to use that key. `epochsink.state.s3.sse.*` already encrypts them.

# Overlapping loads of a table

## Problem

`commit.pml` treats a load of the table as one step, so its views only advance. The committer does more: it polls during a
commit call, and starts another load beside one that has taken a second. `calls.pml` splits a load into its start, the
catalog's read and the reply, and its first run as a copy of the code had a counterexample.

`TableLoader` orders loads by their start, but the catalog can read for the later one first. That view then replaces a
newer one. `Adoption` took any head other than its base as proof that the branch had moved, so it could adopt a watermark
from before a forgotten request that had just landed. No row can be lost or doubled by that, since every request is pinned,
but writers were aligned at an epoch that the table already had, and the job needed a second adoption and round.
The simulation had not reported it.

## Options

| Option | Result |
|---|---|
| Drop every reply whose load overlapped an accepted one | Views only advance, but a catalog whose loads take 5 s gives a view every 5 s instead of every second. Not built. |
| Order views by the table's sequence number | It restarts when a table is recreated, which the committer must notice. Not built. |
| `Adoption` waits for a load that started after it knew the base | Holds only while every load is fresh. A lagging replica shows an old change of the head late. |
| **`Adoption` waits for a head that its own request made** | Chosen. The model holds with stale loads too, and no longer needs replies to be ordered. `AdoptionTest` replays both counterexamples. |

The other users of a view were already safe from an older one: a request on it is refused, a commit is recorded only
forwards, and a missing epoch must be confirmed by a later load.

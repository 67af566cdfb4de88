/*
 * One committer's catalog calls: CallScheduler, TableLoader, and the steps of Adoption and JobReconciler that wait for a load.
 *
 * Loads start at any time, so also during a commit call (a poll). Each is started, served and answered in separate steps, so
 * two loads can be served and answered in either order, and a view can be older than its predecessor. A request is
 * applied at any time or never, and hedges race it. Other clients move the branch. The committer starts without state,
 * while a request of its predecessor is in flight. Until it has adopted the watermark, a replica that is one commit behind
 * can serve a load. Epochs are identified by number; commit.pml has digests and terms.
 *
 * Checked: the table gains each epoch once and in order (P2, P4), an epoch is recorded only if the table has it (P1), the
 * adopted watermark is the table's last (P6), and an intact table never stops the job.
 *
 * Bounds: MAX_SNAPSHOT snapshots, MAX_EPOCH epochs, MAX_LOADS loads of which 2 at a time, 3 requests in flight.
 */

#define NONE 255

/* The table. Snapshots are numbered in the order of their commits. */
byte head;
byte watermarks[MAX_SNAPSHOT + 1];
bool is_own_fence[MAX_SNAPSHOT + 1];

/* A request adds its epoch, or is a fence if that is 0. */
typedef Request { byte base = NONE; byte epoch };
Request requests[3];

/* The number of a free slot is 0, and the snapshot is NONE until the catalog serves the load. */
typedef Load { byte number; byte snapshot = NONE };
Load loads[2];

byte started_number;
byte view_number;
byte view = NONE;

mtype = { LOAD_BASE, MOVE_BRANCH, READ_POSITION, ADOPTED };
mtype adoption = LOAD_BASE;
byte adoption_base;

byte committed;

/* The first load that may end the current wait: for a moved branch, or for the confirmation of a missing epoch. */
byte awaited_number;

#define IS_FREE(r) (requests[r].base == NONE)
#define IS_BEHIND (adoption == ADOPTED && watermarks[view] < committed)
#define IS_CONSISTENT (adoption == ADOPTED && watermarks[view] >= committed)
#define IS_EPOCH_CALL(r) (!IS_FREE(r) && requests[r].epoch != 0)

#define REPLACES_VIEW(l) (loads[l].number > view_number)

#ifdef ANY_MOVED_HEAD
#define HAS_BRANCH_MOVED (view != adoption_base && view_number >= awaited_number)
#else
#define HAS_BRANCH_MOVED is_own_fence[view]
#endif

#ifdef NO_CONFIRMING_LOAD
#define IS_LOSS_CONFIRMED true
#else
#define IS_LOSS_CONFIRMED (awaited_number != 0 && view_number >= awaited_number)
#endif

#ifdef HEDGE_ON_NEW_BASE
#define HEDGE_BASE view
#else
#define HEDGE_BASE requests[0].base
#endif

#ifdef TRUST_MOVED_HEAD
#define EPOCH_IN_TABLE (IS_EPOCH_CALL(0) && requests[0].base != view -> requests[0].epoch : watermarks[view])
#else
#define EPOCH_IN_TABLE watermarks[view]
#endif

inline set_request(r, base_snapshot, content) {
    requests[r].base = base_snapshot;
    requests[r].epoch = content
}

inline add_snapshot(added_epoch) {
    assert(added_epoch == 0 || added_epoch == watermarks[head] + 1);
    watermarks[head + 1] = (added_epoch == 0 -> watermarks[head] : added_epoch);
    head++
}

inline apply_request(r) {
    requests[r].base == head && head < MAX_SNAPSHOT ->
    add_snapshot(requests[r].epoch);
    is_own_fence[head] = (adoption == MOVE_BRANCH && requests[r].epoch == 0);
    set_request(r, NONE, 0)
}

inline start_load(l) {
    loads[l].number == 0 && started_number < MAX_LOADS ->
    started_number++;
    loads[l].number = started_number
}

inline serve_load(l) {
    loads[l].number != 0 && loads[l].snapshot == NONE -> loads[l].snapshot = head
}

inline serve_stale_load(l) {
    loads[l].number != 0 && loads[l].snapshot == NONE && adoption != ADOPTED && head > 0 -> loads[l].snapshot = head - 1
}

inline receive_load(l) {
    loads[l].snapshot != NONE ->
    view = (REPLACES_VIEW(l) -> loads[l].snapshot : view);
    view_number = (loads[l].number > view_number -> loads[l].number : view_number);
    loads[l].number = 0;
    loads[l].snapshot = NONE
}

active proctype committer() {
    do
    :: d_step { start_load(0) }
    :: d_step { loads[0].number != 0 && loads[1].number == 0 && started_number < MAX_LOADS -> start_load(1) }
    :: d_step { receive_load(0) }
    :: d_step { receive_load(1) }
    :: d_step {
        adoption == LOAD_BASE && view != NONE ->
        adoption_base = view;
        awaited_number = started_number + 1;
        adoption = MOVE_BRANCH
    }
    :: d_step { /* send a fence */ adoption == MOVE_BRANCH -> set_request(0, view, 0) }
    :: d_step { /* read the position from the ledger */
        adoption == MOVE_BRANCH && HAS_BRANCH_MOVED ->
        committed = watermarks[view];
        adoption = READ_POSITION
    }
    :: d_step { /* AdoptWatermark */
        adoption == READ_POSITION ->
        assert(committed == watermarks[head]);
        adoption_base = 0;
        awaited_number = 0;
        adoption = ADOPTED
    }
    :: d_step { /* commit the next epoch; overwriting a request loses it */
        IS_CONSISTENT && watermarks[view] < MAX_EPOCH -> set_request(0, view, watermarks[view] + 1)
    }
    :: d_step { /* hedge */ IS_EPOCH_CALL(0) && IS_FREE(1) -> set_request(1, HEDGE_BASE, requests[0].epoch) }
    :: d_step { /* CommitEpoch */
        IS_CONSISTENT && EPOCH_IN_TABLE > committed ->
        committed = EPOCH_IN_TABLE;
        assert(committed <= watermarks[head]);
        awaited_number = 0
    }
    :: d_step { /* suspect a loss */ IS_BEHIND && awaited_number == 0 -> awaited_number = started_number + 1 }
    :: d_step { /* stop the job */ IS_BEHIND && IS_LOSS_CONFIRMED -> assert(watermarks[head] < committed) }
    od
}

active proctype catalog() {
    if /* the predecessor's request */
    :: d_step { set_request(2, 0, 1) }
    :: d_step { add_snapshot(0); set_request(2, 1, 1) }
    fi;
    do
    :: d_step { apply_request(0) }
    :: d_step { apply_request(1) }
    :: d_step { apply_request(2) }
    :: d_step { /* another client commits */ head < MAX_SNAPSHOT -> add_snapshot(0) }
    :: d_step { serve_load(0) }
    :: d_step { serve_load(1) }
    :: d_step { serve_stale_load(0) }
    od
}

/*
 * Racing requests that hold different jobs of one table: the hedges of CallScheduler that add the jobs which have become ready.
 *
 * A request holds the next prepared epoch of any subset of the jobs, on the committer's view, which can be any earlier
 * snapshot. Its manifest list is stored in a separate step, and decides which rows its snapshot adds; its watermarks travel
 * in the request. It is applied at any time or never, and may be sent twice. Other clients move the branch.
 *
 * Checked: each snapshot adds exactly the epochs that its watermarks gain, once and in order (P2, P3, P4), and an epoch is
 * recorded only if the table has it (P1).
 *
 * Bounds: 2 jobs, MAX_SNAPSHOT snapshots, MAX_EPOCH epochs, 2 requests in flight.
 */

#define NONE 255

typedef Epochs { byte of_job[2] };

/* The table. Snapshots are numbered in the order of their commits. */
byte head;
Epochs watermarks[MAX_SNAPSHOT + 1];

/* An epoch is 0 for a job that the request or list lacks. */
typedef Request { byte base = NONE; bool is_sent; byte epochs[2] };
Request requests[2];
Epochs manifest_lists[2];

byte view;
byte last_request;
byte committed[2];

#ifdef SHARED_MANIFEST_LIST
#define LIST(r) manifest_lists[0]
#else
#define LIST(r) manifest_lists[r]
#endif

#ifdef UNPINNED_BASE
#define IS_APPLICABLE(r) true
#else
#define IS_APPLICABLE(r) (requests[r].base == head)
#endif

#ifdef TRUST_LAST_REQUEST
#define EPOCH_IN_TABLE(j) \
    (requests[last_request].is_sent && requests[last_request].base < view -> requests[last_request].epochs[j] : 0)
#else
#define EPOCH_IN_TABLE(j) watermarks[view].of_job[j]
#endif

#define IS_READY(j) (watermarks[view].of_job[j] < MAX_EPOCH)

/* Overwriting a request loses it. */
inline build_request(r, has_first_job, has_second_job) {
    (!has_first_job || IS_READY(0)) && (!has_second_job || IS_READY(1)) ->
    requests[r].base = view;
    requests[r].is_sent = false;
    requests[r].epochs[0] = (has_first_job -> watermarks[view].of_job[0] + 1 : 0);
    requests[r].epochs[1] = (has_second_job -> watermarks[view].of_job[1] + 1 : 0)
}

inline store_list_and_send(r) {
    requests[r].base != NONE && !requests[r].is_sent ->
    LIST(r).of_job[0] = requests[r].epochs[0];
    LIST(r).of_job[1] = requests[r].epochs[1];
    requests[r].is_sent = true;
    last_request = r
}

inline add_epoch(j, added) {
    assert(added == 0 || added == watermarks[head].of_job[j] + 1);
    watermarks[head + 1].of_job[j] = (added == 0 -> watermarks[head].of_job[j] : added)
}

/* The request stays in flight, as its duplicate does. */
inline apply_request(r) {
    requests[r].is_sent && IS_APPLICABLE(r) && head < MAX_SNAPSHOT ->
    assert(LIST(r).of_job[0] == requests[r].epochs[0] && LIST(r).of_job[1] == requests[r].epochs[1]);
    add_epoch(0, requests[r].epochs[0]);
    add_epoch(1, requests[r].epochs[1]);
    head++
}

inline record_commit(j) {
    EPOCH_IN_TABLE(j) > committed[j] ->
    committed[j] = EPOCH_IN_TABLE(j);
    assert(committed[j] <= watermarks[head].of_job[j])
}

active proctype committer() {
    do
    :: d_step { view = head }
    :: d_step { /* a stale load */ view > 0 -> view-- }
    :: d_step { build_request(0, true, false) }
    :: d_step { build_request(0, false, true) }
    :: d_step { build_request(0, true, true) }
    :: d_step { build_request(1, true, false) }
    :: d_step { build_request(1, false, true) }
    :: d_step { build_request(1, true, true) }
    :: d_step { store_list_and_send(0) }
    :: d_step { store_list_and_send(1) }
    :: d_step { record_commit(0) }
    :: d_step { record_commit(1) }
    od
}

active proctype catalog() {
    do
    :: d_step { apply_request(0) }
    :: d_step { apply_request(1) }
    :: d_step { /* another client commits */ head < MAX_SNAPSHOT -> add_epoch(0, 0); add_epoch(1, 0); head++ }
    od
}

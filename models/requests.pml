/*
 * The queue of table requests: TableRequests, RequestPlanner and RequestLog; and retirement in JobReconciler and Adoption.
 *
 * Any number of committers run, of any term. So a commit may be built on any earlier version of the table, for any request
 * that was ever submitted, and may apply or refuse it. Request 0 retires a deleted job, whose committer still has a
 * prepared epoch and an adoption.
 *
 * Checked: a request is applied at most once, and not after its outcome was recorded; the outcome is true; a retired job
 * gains no epoch and stays retired.
 *
 * Bounds: REQUESTS requests, MAX_SNAPSHOT snapshots, 2 commits in flight. The table keeps one outcome.
 */

#define RETIRE_REQUEST 0

mtype = { APPLIED, REFUSED, UNKNOWN, EPOCH, REGISTRATION };

/* Version n has the snapshot with sequence number n. sequence_number is that of the entry of its request log. */
typedef Version { byte request; mtype outcome; byte sequence_number; byte evicted_sequence_number; bool retired };
Version versions[MAX_SNAPSHOT + 1];
byte head;

typedef Request { bool submitted; byte base_sequence_number; mtype outcome; bool applied };
Request requests[REQUESTS];

bool job_deleted;
bool term_confirmed;

#ifdef NO_STORED_ID
#define HAS_ENTRY(view, id) false
#else
#define HAS_ENTRY(view, id) (versions[view].sequence_number > 0 && versions[view].request == id)
#endif

#ifdef NO_EVICTION_CHECK
#define MAY_BE_EVICTED(view, id) false
#else
#define MAY_BE_EVICTED(view, id) (requests[id].base_sequence_number < versions[view].evicted_sequence_number)
#endif

#ifdef UNPINNED_BASE
#define IS_APPLICABLE(base) true
#else
#define IS_APPLICABLE(base) (base == head)
#endif

#ifdef EPOCH_OF_RETIRED_JOB
#define MAY_ADD_EPOCH(view) true
#else
#define MAY_ADD_EPOCH(view) (!versions[view].retired)
#endif

/* The term of a deleted job's committer cannot be confirmed again. */
#ifdef EARLIER_CONFIRMATION
#define MAY_REGISTER(view) term_confirmed
#else
#define MAY_REGISTER(view) (term_confirmed && (!versions[view].retired || !job_deleted))
#endif

inline record_outcome(id, value) {
    assert(value != APPLIED || requests[id].applied);
    assert(value != REFUSED || !requests[id].applied);
    requests[id].outcome = value
}

inline add_snapshot() {
    versions[head + 1].request = versions[head].request;
    versions[head + 1].outcome = versions[head].outcome;
    versions[head + 1].sequence_number = versions[head].sequence_number;
    versions[head + 1].evicted_sequence_number = versions[head].evicted_sequence_number;
    versions[head + 1].retired = versions[head].retired;
    head++
}

active proctype cluster() {
    byte id, view;
    do
    :: atomic { !job_deleted -> term_confirmed = true }
    :: job_deleted = true
    :: atomic {
        select(id : 0 .. REQUESTS - 1);
        select(view : 0 .. head);
        if
        :: !requests[id].submitted && (id != RETIRE_REQUEST || job_deleted) ->
            requests[id].submitted = true;
            requests[id].base_sequence_number = view
        :: requests[id].submitted && HAS_ENTRY(view, id) -> record_outcome(id, versions[view].outcome)
        :: requests[id].submitted && !HAS_ENTRY(view, id) && MAY_BE_EVICTED(view, id) -> record_outcome(id, UNKNOWN)
#ifdef UNCOMMITTED_REFUSAL
        :: requests[id].submitted && !requests[id].applied -> record_outcome(id, REFUSED)
#endif
        :: else
        fi;
        id = 0;
        view = 0
    }
    od
}

active [2] proctype commit() {
    byte id, base;
    mtype content;
    do
    :: atomic { /* build */
        content == 0 ->
        select(id : 0 .. REQUESTS - 1);
        select(base : 0 .. head);
        if
        :: requests[id].submitted && !HAS_ENTRY(base, id) && !MAY_BE_EVICTED(base, id) ->
            if
            :: content = APPLIED
            :: content = REFUSED
            fi
        :: id == RETIRE_REQUEST && MAY_ADD_EPOCH(base) -> content = EPOCH
        :: id == RETIRE_REQUEST && MAY_REGISTER(base) -> content = REGISTRATION
        :: else -> id = 0; base = 0
        fi
    }
    :: atomic { /* the catalog applies or drops it */
        content != 0 ->
        if
        :: IS_APPLICABLE(base) && head < MAX_SNAPSHOT ->
            add_snapshot();
            if
            :: content == EPOCH || content == REGISTRATION -> assert(!versions[head].retired)
            :: else ->
                versions[head].evicted_sequence_number = versions[base].sequence_number;
                versions[head].request = id;
                versions[head].outcome = content;
                versions[head].sequence_number = head
            fi;
            if
            :: content == APPLIED ->
                assert(!requests[id].applied && requests[id].outcome == 0);
                requests[id].applied = true;
                versions[head].retired = versions[head].retired || id == RETIRE_REQUEST
            :: else
            fi
        :: skip
        fi;
        content = 0;
        id = 0;
        base = 0
    }
    od
}

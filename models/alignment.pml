/*
 * Rounds of one job under failover and rescale: coordinator/job, and its records in coordinator/state.
 *
 * Each round is a process that runs on after its round has ended, as a paused or deposed coordinator does. Reading the
 * replicated state and applying a record are separate steps, so views are stale and records are late. Writers receive
 * Align late and out of order, their reports are lost, late or repeated, and a writer may fail to rewind. The table
 * committer is reduced to its effect; commit.pml has the rest.
 *
 * Checked: every record enters the table once and in order (P2, P4), each slice of an epoch has exactly one owner, who is
 * a member of the epoch's round (P3, P5, P8), and writers resume after the last epoch that will ever be committed from
 * an earlier round (P6).
 *
 * Bounds: 2 slices, 2 writers, ROUNDS rounds, MAX_EPOCH epochs, MAX_TERM terms, at most one record per slice and epoch.
 */

#define HAS(set, n) (((set) & (1 << (n))) != 0)
#define BOTH_SLICES 3

mtype = { ENDED, OPEN, ASSIGNED };

typedef Offsets { byte slice[2] };

/* The replicated state. An epoch's digest is the round that prepared it. */
byte term = 1;
byte round;
mtype status = ENDED;
byte committed;
byte last_prepared;
Offsets starts[MAX_EPOCH + 1];
Offsets ends[MAX_EPOCH + 1];
byte digest[MAX_EPOCH + 1];

/* The table, and the highest round that has sent Align. */
byte table_epoch;
Offsets table_ends;
byte last_aligned_round;

/* What each round has sent. Writer 0 gets the set of slices in assignment, and writer 1 the others. */
typedef Messages { bool aligned; byte assignment; byte resume_epoch; Offsets offsets; byte closed_epoch };
Messages sent[ROUNDS + 1];
#define SLICES_OF(r, w) (w == 0 -> sent[r].assignment : BOTH_SLICES - sent[r].assignment)

/* Each writer's latest report, which stays in flight until the writer stages another epoch. */
typedef Report { byte in_round; byte epoch; byte slices; Offsets from; bit row_count };
Report reports[2];

#ifdef NO_DRAIN
#define IS_DRAINED true
#else
#define IS_DRAINED (last_prepared == committed)
#endif

#ifdef NO_ROUND_CHECK
#define MAY_PREPARE true
#else
#define MAY_PREPARE (term == my_term && round == my_round && status == ASSIGNED)
#endif

/* Either condition alone keeps two owners out of an epoch, so the flag disables both. */
#ifdef NO_OWNER_CHECK
#define IS_OWNER(w) true
#else
#define IS_OWNER(w) (reports[w].in_round == my_round && reports[w].slices == SLICES_OF(my_round, w))
#endif

#ifdef NO_CONTIGUITY_CHECK
#define CONTINUES(w, s) true
#else
#define CONTINUES(w, s) (!HAS(reports[w].slices, s) || reports[w].from.slice[s] == my_ends.slice[s])
#endif

#ifdef NO_COMPLETENESS_CHECK
#define IS_COMPLETE (missing_writers != BOTH_SLICES)
#else
#define IS_COMPLETE (missing_writers == 0)
#endif

#define MAY_ACCEPT(w) (HAS(missing_writers, w) && reports[w].epoch == sent[my_round].closed_epoch && IS_OWNER(w) \
    && CONTINUES(w, 0) && CONTINUES(w, 1))

inline copy(target, source) {
    target.slice[0] = source.slice[0];
    target.slice[1] = source.slice[1]
}

inline accept_range(w, s) {
    if
    :: HAS(reports[w].slices, s) ->
        my_starts.slice[s] = reports[w].from.slice[s];
        my_ends.slice[s] = reports[w].from.slice[s] + reports[w].row_count
    :: else
    fi
}

inline accept_report(w) {
    assert((covered_slices & reports[w].slices) == 0 && reports[w].slices == SLICES_OF(my_round, w));
    covered_slices = covered_slices | reports[w].slices;
    missing_writers = missing_writers & ~(1 << w);
    accept_range(w, 0);
    accept_range(w, 1)
}

active [ROUNDS] proctype coordinate_round() {
    byte my_round = _pid + 1;
    byte my_term, previous_digest, missing_writers, covered_slices;
    Offsets my_starts, my_ends;

    d_step { round + 1 == my_round -> my_term = term };
    d_step { term == my_term -> round = my_round; status = OPEN }; /* OpenRound */
    round == my_round && status == OPEN && IS_DRAINED;
    atomic { /* AssignRound */
        term == my_term && round == my_round && status == OPEN ->
        status = ASSIGNED;
        if
        :: sent[my_round].assignment = BOTH_SLICES
        :: sent[my_round].assignment = 1
        :: sent[my_round].assignment = 0
        fi
    };
    d_step { /* Align */
        round == my_round && status == ASSIGNED ->
        assert(committed == table_epoch && committed == last_prepared);
        last_aligned_round = my_round;
        sent[my_round].aligned = true;
        sent[my_round].resume_epoch = committed + 1;
        sent[my_round].closed_epoch = committed;
        copy(sent[my_round].offsets, ends[committed]);
        copy(my_ends, ends[committed]);
        previous_digest = digest[committed]
    };
    do
    :: d_step { /* close an epoch */
            sent[my_round].closed_epoch < MAX_EPOCH ->
            sent[my_round].closed_epoch++;
            missing_writers = (SLICES_OF(my_round, 0) != 0) + 2 * (SLICES_OF(my_round, 1) != 0)
        };
        do
        :: d_step { MAY_ACCEPT(0) -> accept_report(0) }
        :: d_step { MAY_ACCEPT(1) -> accept_report(1) }
        :: atomic { /* PreparedEpoch */
            IS_COMPLETE && MAY_PREPARE &&
                sent[my_round].closed_epoch == last_prepared + 1 && previous_digest == digest[last_prepared] ->
            assert(covered_slices == BOTH_SLICES);
            assert(last_aligned_round == my_round);
            last_prepared++;
            copy(starts[last_prepared], my_starts);
            copy(ends[last_prepared], my_ends);
            digest[last_prepared] = my_round;
            previous_digest = my_round;
            covered_slices = 0;
            break
        }
        od
    od
}

#define self (_pid - ROUNDS)

inline follow_align(r) {
    my_round = r;
    next_epoch = sent[r].resume_epoch;
    if
    :: copy(position, sent[r].offsets)
    :: self == 0 /* a defect: it continues from where it was */
    fi
}

#define MAY_FOLLOW(r) (r <= ROUNDS && r > my_round && sent[r].aligned && SLICES_OF(r, self) != 0)

active [2] proctype writer() {
    byte my_round, next_epoch;
    Offsets position;
    do
    :: atomic { MAY_FOLLOW(1) -> follow_align(1) }
    :: atomic { MAY_FOLLOW(2) -> follow_align(2) }
    :: atomic { MAY_FOLLOW(3) -> follow_align(3) }
    :: atomic { /* stage and report an epoch; writer 1 may be idle */
        my_round > 0 && next_epoch <= sent[my_round].closed_epoch ->
        reports[self].in_round = my_round;
        reports[self].epoch = next_epoch;
        reports[self].slices = SLICES_OF(my_round, self);
        copy(reports[self].from, position);
        if
        :: reports[self].row_count = 1
        :: self == 1 -> reports[self].row_count = 0
        fi;
        position.slice[0] = position.slice[0] + reports[self].row_count;
        position.slice[1] = position.slice[1] + reports[self].row_count;
        next_epoch++
    }
    od
}

active proctype environment() {
    do
    :: d_step { /* failover */ term < MAX_TERM -> term++; status = ENDED }
    :: d_step { /* rescale */ status != ENDED -> status = ENDED }
    :: d_step { /* commit to the table */
        table_epoch < last_prepared ->
        table_epoch++;
        assert(starts[table_epoch].slice[0] == table_ends.slice[0] && starts[table_epoch].slice[1] == table_ends.slice[1]);
        copy(table_ends, ends[table_epoch])
    }
    :: d_step { /* CommitEpoch */ committed < table_epoch -> committed = table_epoch }
    od
}

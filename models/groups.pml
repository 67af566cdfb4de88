/*
 * Staging groups: writer/session/StagingGroup and coordinator/job/membership/MemberGroup. alignment.pml has the replicated log and
 * stale coordinators; here a round is atomic, and the files have content.
 *
 * Two writers, each with one slice, are either one group or two, chosen anew at each alignment. They follow an Align one
 * at a time. A group cuts an epoch, may omit a suffix of each slice to fit its budget, stores one file
 * and reports. Reports are late or repeated. A defective group reports without a member, or forgets to shorten a range.
 *
 * Checked: each prepared epoch has a range of every slice (P3, P5), and its files exist and hold exactly the records of
 * those ranges (P2).
 *
 * Bounds: ROUNDS rounds, MAX_EPOCH epochs, RECORDS records per slice.
 */

#define HAS(set, n) (((set) & (1 << (n))) != 0)
#define BOTH 3
/* A set of records has one bit for each slice and offset. */
#define RANGE(s, from, to) (((1 << (to)) - (1 << (from))) << (RECORDS * (s)))

typedef Offsets { byte slice[2] };

/* The coordinator. A prepared epoch is always committed, so it counts as saved. */
byte round, closed_epoch, prepared_epoch, resume_epoch;
bool is_one_group;
Offsets prepared_ends, resume_offsets, reported_ends;
byte missing_writers, epoch_rows;
bool lacks_file;

/* A group's latest report, indexed by its first writer, and the file that it names. */
typedef Report { byte in_round, epoch, writers, rows, row_count; bool is_stored, is_sent; Offsets from, to };
Report reports[2];

byte writer_round[2], next_epoch[2];
Offsets position;

#define GROUP_OF(w) (is_one_group -> (w == 0 -> BOTH : 0) : 1 << w)

#ifdef NO_GROUP_CHECK
#define IS_WHOLE_GROUP(w) (GROUP_OF(w) != 0)
#else
#define IS_WHOLE_GROUP(w) (reports[w].writers == GROUP_OF(w))
#endif

#define LENGTH(w, s) (reports[w].to.slice[s] - reports[w].from.slice[s])
#ifdef NO_ROW_COUNT_CHECK
#define HAS_ALL_ROWS(w) true
#else
#define HAS_ALL_ROWS(w) (reports[w].row_count == LENGTH(w, 0) + LENGTH(w, 1))
#endif

#ifdef NO_PEER_RANGE_CHECK
#define IS_CHECKED(w, s) (s == w)
#else
#define IS_CHECKED(w, s) HAS(reports[w].writers, s)
#endif
#define CONTINUES(w, s) (!IS_CHECKED(w, s) || reports[w].from.slice[s] == reported_ends.slice[s])

#ifdef PREPARE_BEFORE_STORE
#define MAY_SEND(w) true
#else
#define MAY_SEND(w) reports[w].is_stored
#endif

#define MAY_ACCEPT(w) (HAS(missing_writers, w) && reports[w].is_sent && reports[w].in_round == round \
    && reports[w].epoch == closed_epoch && IS_WHOLE_GROUP(w) && HAS_ALL_ROWS(w) && CONTINUES(w, 0) && CONTINUES(w, 1))

inline copy(target, source) {
    target.slice[0] = source.slice[0];
    target.slice[1] = source.slice[1]
}

inline accept_report(w) {
    assert(reports[w].writers == GROUP_OF(w) && (epoch_rows & reports[w].rows) == 0);
    missing_writers = missing_writers & ~GROUP_OF(w);
    epoch_rows = epoch_rows | reports[w].rows;
    lacks_file = lacks_file || !reports[w].is_stored;
    reported_ends.slice[0] = (HAS(reports[w].writers, 0) -> reports[w].to.slice[0] : reported_ends.slice[0]);
    reported_ends.slice[1] = (HAS(reports[w].writers, 1) -> reports[w].to.slice[1] : reported_ends.slice[1])
}

active proctype coordinator() {
    do
    :: atomic { /* a new round discards the reports of the unprepared epoch */
        round < ROUNDS ->
        round++;
        if
        :: is_one_group = true
        :: is_one_group = false
        fi;
        closed_epoch = prepared_epoch;
        resume_epoch = prepared_epoch + 1;
        missing_writers = 0;
        copy(resume_offsets, prepared_ends);
        copy(reported_ends, prepared_ends)
    }
    :: d_step { /* close an epoch */
        round > 0 && closed_epoch == prepared_epoch && closed_epoch < MAX_EPOCH ->
        closed_epoch++;
        missing_writers = BOTH;
        epoch_rows = 0;
        lacks_file = false
    }
    :: d_step { MAY_ACCEPT(0) -> accept_report(0) }
    :: d_step { MAY_ACCEPT(1) -> accept_report(1) }
    :: d_step { /* PreparedEpoch */
        closed_epoch > prepared_epoch && missing_writers == 0 ->
        assert(!lacks_file);
        assert(epoch_rows == (RANGE(0, prepared_ends.slice[0], reported_ends.slice[0])
            | RANGE(1, prepared_ends.slice[1], reported_ends.slice[1])));
        prepared_epoch++;
        copy(prepared_ends, reported_ends)
    }
    od
}

#define self (_pid - 1)

/* The log offers the records up to the cut, and the stager takes a prefix of them. */
inline stage_slice(s) {
    reports[self].from.slice[s] = 0;
    reports[self].to.slice[s] = 0;
    if
    :: HAS(reports[self].writers, s) ->
        reports[self].from.slice[s] = position.slice[s];
        do
        :: position.slice[s] < RECORDS ->
            reports[self].rows = reports[self].rows | RANGE(s, position.slice[s], position.slice[s] + 1);
            reports[self].row_count++;
            position.slice[s]++
        :: break
        :: position.slice[s] < RECORDS -> /* a defect: the range keeps a record that the stager omitted */
            position.slice[s]++;
            break
        od;
        reports[self].to.slice[s] = position.slice[s]
    :: else
    fi
}

active [2] proctype writer() {
    do
    :: atomic { /* follow the Align */
        writer_round[self] < round ->
        writer_round[self] = round;
        next_epoch[self] = resume_epoch;
        if
        :: position.slice[self] = resume_offsets.slice[self]
        :: self == 1 /* a defect: it fails to rewind */
        fi
    }
    :: atomic { /* stage an epoch with the members that have followed the Align, which is a defect unless all have */
        writer_round[self] == round && GROUP_OF(self) != 0 && next_epoch[self] == closed_epoch && round > 0 ->
        reports[self].in_round = round;
        reports[self].epoch = next_epoch[self];
        reports[self].writers = (writer_round[1 - self] == round -> GROUP_OF(self) : 1 << self);
        reports[self].rows = 0;
        reports[self].row_count = 0;
        reports[self].is_stored = false;
        reports[self].is_sent = false;
        stage_slice(0);
        stage_slice(1);
        next_epoch[self]++
    }
    :: d_step { reports[self].epoch > 0 && !reports[self].is_stored -> reports[self].is_stored = true }
    :: d_step { reports[self].epoch > 0 && !reports[self].is_sent && MAY_SEND(self) -> reports[self].is_sent = true }
    od
}

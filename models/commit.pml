/*
 * The second phase of the commit for one job: coordinator/table, and its records in coordinator/state.
 *
 * Two committers work from stale copies of the replicated state and stale views of the table, and a deposed one runs on.
 * Requests race, are applied late or never, and their outcomes are unknown. Records are late or repeated. Other clients
 * move the branch. The faults are a failover, the loss of all coordinator state, its rollback, and a missing staged file,
 * which discards the prepared epochs. The job coordinator is reduced to its effect; alignment.pml has the rest.
 *
 * An epoch is identified by its digest, a number from 1; digest 0 is the start of the job. A request or a view holds, in
 * place of a snapshot id, whether the branch is still where it was.
 *
 * Checked: the table's epochs form one chain (P2, P4), an epoch is recorded or announced as saved only if the table has
 * it (P1), the committed epoch never decreases, an intact table never stops the job, and writers resume after every epoch
 * that was ever recorded as committed (P6). They also resume after the table's last epoch, unless state was rolled back or
 * epochs were discarded; a forgotten epoch can then land later, which costs another round.
 *
 * Bounds: MAX_DIGEST prepared epochs, of which 2 at a time, MAX_ROUND rounds, MAX_FAULTS faults, 2 requests in flight.
 */

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define NONE 255

/* Of each digest: its epoch's number, and the set of its chain's digests, with itself. */
byte number[MAX_DIGEST + 1];
byte chain[MAX_DIGEST + 1] = 1;
byte last_digest;

/* The replicated state; prepared is a set of digests. */
typedef JobState { bool adopted; byte committed; byte prepared; byte round };
JobState job;
bool round_running;
bool verified; /* Jobs.isVerified */
bool is_current; /* CurrentJobs: a term was verified, or the job adopted, since the coordinators started */
byte table_owner; /* stands for the table's term: the committer whose records are accepted */

/* The job coordinator's unsaved epochs. */
byte unsaved;

byte watermark;

/* A request adds the epoch with its digest, or is a fence if that is 0. It has its base's state of the branch. */
typedef Request { bool in_flight; byte digest; bool base_is_head };
Request requests[2];

mtype = { IDLE, LOAD_BASE, MOVE_BRANCH, BRANCH_MOVED, READ_POSITION, RECORD };

typedef Committer {
    bool running;
    JobState state;
    byte view = NONE;
    bool view_is_head;
    bool has_fenced;
    mtype adoption = IDLE;
    byte position
};
Committer committers[2];

/* The latest AdoptWatermark, which may be applied at any time and repeatedly. */
typedef Adoption { bool sent; byte sender; byte expected_digest; byte expected_round; byte position };
Adoption record;

byte fault_count;
byte highest_committed_number;
bool forgotten_epoch_may_land;

#define me committers[_pid]
#define FIRST(set) (HAS(set, 1) -> 1 : (HAS(set, 2) -> 2 : (HAS(set, 3) -> 3 : 0)))
#define LAST(set) (HAS(set, 3) -> 3 : (HAS(set, 2) -> 2 : (HAS(set, 1) -> 1 : 0)))
#define AFTER(set, d) ((set) & ~(BIT((d) + 1) - 1))
#define LAST_PREPARED (job.prepared == 0 -> job.committed : LAST(job.prepared))
#define KNOWN (BIT(me.state.committed) | me.state.prepared)

#ifdef NO_DIGEST_CHECK
#define MATCHES(d) (d <= MAX_DIGEST && HAS(KNOWN, d) && number[d] == number[me.view])
#else
#define MATCHES(d) (HAS(KNOWN, d) && d == me.view)
#endif

/* Comparison.java. IN_TABLE is the known checkpoint that the watermark matches. */
#define IN_TABLE (MATCHES(0) -> 0 : (MATCHES(1) -> 1 : (MATCHES(2) -> 2 : (MATCHES(3) -> 3 : NONE))))
#define HAS_VIEW (me.running && me.view != NONE)
#define IS_CONSISTENT (HAS_VIEW && me.state.adopted && IN_TABLE != NONE)
#define IS_AHEAD (HAS_VIEW && (!me.state.adopted || (IN_TABLE == NONE && number[me.view] > number[me.state.committed])))
#define IS_BEHIND (HAS_VIEW && !IS_CONSISTENT && !IS_AHEAD)

#ifdef NO_WATERMARK_CHECK
#define NEXT_EPOCH FIRST(me.state.prepared)
#else
#define NEXT_EPOCH FIRST(AFTER(me.state.prepared, IN_TABLE))
#endif

#ifdef UNPINNED_BASE
#define MAY_APPLY(r) true
#else
#define MAY_APPLY(r) requests[r].base_is_head
#endif

#ifdef NO_FENCE
#define STEP_AFTER_BASE READ_POSITION
#else
#define STEP_AFTER_BASE MOVE_BRANCH
#endif

#ifdef UNCONDITIONAL_ADOPTION
#define MAY_ADOPT true
#else
#define MAY_ADOPT (record.expected_digest == job.committed && record.expected_round == job.round \
    && number[record.position] >= number[job.committed])
#endif

#ifdef UNVERIFIED_TERM
#define MAY_ALIGN true
#else
#define MAY_ALIGN verified
#endif

#ifdef UNFENCED_RESTART
#define MAY_VERIFY true
#else
#define MAY_VERIFY (is_current || me.has_fenced)
#endif

#ifdef SAVED_BY_NUMBER
#define IS_SAVED(d) (number[d] <= number[job.committed])
#else
#define IS_SAVED(d) (HAS(unsaved, job.committed) && number[d] <= number[job.committed])
#endif

inline move_branch() {
    requests[0].base_is_head = false;
    requests[1].base_is_head = false;
    committers[0].view_is_head = false;
    committers[1].view_is_head = false;
    committers[0].adoption = (committers[0].adoption == MOVE_BRANCH -> BRANCH_MOVED : committers[0].adoption);
    committers[1].adoption = (committers[1].adoption == MOVE_BRANCH -> BRANCH_MOVED : committers[1].adoption)
}

inline clear_request(r) {
    requests[r].in_flight = false;
    requests[r].digest = 0;
    requests[r].base_is_head = false
}

/* A second request on the same base is a hedge. Overwriting a request loses it. */
inline send_request(content) {
    if
    :: slot = 0
    :: requests[0].in_flight -> slot = 1
    fi;
    requests[slot].in_flight = true;
    requests[slot].digest = content;
    requests[slot].base_is_head = me.view_is_head;
    slot = 0
}

inline apply_request(r) {
    if
    :: requests[r].digest != 0 ->
        assert(chain[requests[r].digest] == (chain[watermark] | BIT(requests[r].digest)));
        assert(requests[r].digest != watermark);
        watermark = requests[r].digest
    :: else
    fi;
    clear_request(r);
    move_branch()
}

inline set_committed(checkpoint) {
    assert(HAS(chain[watermark], checkpoint) && number[checkpoint] >= number[job.committed]);
    job.committed = checkpoint;
    highest_committed_number = (number[checkpoint] > highest_committed_number -> number[checkpoint] : highest_committed_number)
}

inline read_state(c) {
    committers[c].state.adopted = job.adopted;
    committers[c].state.committed = job.committed;
    committers[c].state.prepared = job.prepared;
    committers[c].state.round = job.round
}

inline reset_committer(c, is_running) {
    committers[c].running = is_running;
    committers[c].view = NONE;
    committers[c].view_is_head = false;
    committers[c].has_fenced = false;
    committers[c].adoption = IDLE;
    committers[c].position = 0;
    read_state(c)
}

/* The coordinator processes have been restarted, so only requests survive from before. */
inline restart_coordinators() {
    job.prepared = 0;
    job.round = 0;
    round_running = false;
    verified = false;
    is_current = false;
    unsaved = 0;
    record.sent = false;
    table_owner = 0;
    reset_committer(0, true);
    reset_committer(1, false)
}

active [2] proctype committer() {
    byte slot, next;
    do
    :: d_step { /* receive a later state; Adoption.isFinished */
        me.running && table_owner == _pid ->
        if
        :: job.adopted != me.state.adopted || job.committed != me.state.committed ||
                (me.state.prepared != 0 && !HAS(job.prepared, FIRST(me.state.prepared))) ->
            me.adoption = IDLE;
            me.position = 0
        :: else
        fi;
        read_state(_pid)
    }
    :: d_step { /* load the table */
        me.running ->
        me.view = watermark;
        me.view_is_head = true;
        assert(!IS_BEHIND);
        me.adoption = (me.adoption == LOAD_BASE -> STEP_AFTER_BASE :
            (me.adoption == BRANCH_MOVED -> READ_POSITION : me.adoption))
    }
    :: atomic { /* commit the next epoch */
        IS_CONSISTENT && me.adoption == IDLE && NEXT_EPOCH != 0 ->
        next = NEXT_EPOCH;
        send_request(next);
#ifdef TRUST_REPLY
        set_committed(next);
#endif
        next = 0
    }
    :: d_step { /* CommitEpoch */
        IS_CONSISTENT && table_owner == _pid && HAS(job.prepared, IN_TABLE) ->
        next = IN_TABLE;
        set_committed(next);
        job.prepared = AFTER(job.prepared, next);
        next = 0
    }
    :: d_step { /* VerifyTerm; a term starts without a view */
        IS_CONSISTENT && me.adoption == IDLE && table_owner == _pid && MAY_VERIFY ->
        verified = true;
        is_current = true;
        me.has_fenced = false
    }
    :: d_step { /* the first load comes from a replica that is as old as the state */
        me.running && me.view == NONE && me.state.adopted -> me.view = me.state.committed
    }
    :: d_step { /* a fence on the view is applied, and a load shows it as the head */
        IS_CONSISTENT && me.adoption == IDLE && me.view_is_head && !is_current && !me.has_fenced ->
        move_branch();
        me.view_is_head = true;
        me.has_fenced = true
    }
    :: d_step { /* start an adoption, and confirm the term */
        IS_AHEAD && me.adoption == IDLE && table_owner == _pid -> me.adoption = LOAD_BASE
    }
    :: d_step { /* a staged file is missing */
        HAS_VIEW && me.adoption == IDLE && me.state.prepared != 0 && table_owner == _pid && fault_count < MAX_FAULTS ->
        fault_count++;
        forgotten_epoch_may_land = true;
        me.adoption = LOAD_BASE
    }
    :: atomic { (me.adoption == MOVE_BRANCH || me.adoption == BRANCH_MOVED) && !IS_BEHIND -> send_request(0) }
    :: d_step { /* read the position from the ledger */
        me.adoption == READ_POSITION && !IS_BEHIND ->
        assert(HAS(chain[me.view], me.state.committed));
        me.position = me.view;
        me.adoption = RECORD
    }
    :: d_step { /* send AdoptWatermark */
        me.adoption == RECORD && table_owner == _pid ->
        record.sent = true;
        record.sender = _pid;
        record.expected_digest = me.state.committed;
        record.expected_round = me.state.round;
        record.position = me.position
    }
    od
}

active proctype environment() {
    d_step { job.adopted = true; restart_coordinators() };
    do
    :: d_step { requests[0].in_flight && MAY_APPLY(0) -> apply_request(0) }
    :: d_step { requests[1].in_flight && MAY_APPLY(1) -> apply_request(1) }
    :: d_step { /* another client commits */ move_branch() }
    :: d_step { /* apply AdoptWatermark */
        record.sent && record.sender == table_owner && MAY_ADOPT ->
        set_committed(record.position);
        job.adopted = true;
        is_current = true;
        job.prepared = 0;
        round_running = false
    }
    :: d_step { /* a round opens, the prepared epochs drain, and writers are aligned */
        job.adopted && !round_running && job.prepared == 0 && job.round < MAX_ROUND && MAY_ALIGN ->
        assert(number[job.committed] == highest_committed_number);
        assert(job.committed == watermark || forgotten_epoch_may_land);
        job.round++;
        round_running = true;
        unsaved = 0
    }
    :: d_step { /* PreparedEpoch */
        round_running && last_digest < MAX_DIGEST && FIRST(job.prepared) == LAST(job.prepared) ->
        last_digest++;
        number[last_digest] = number[LAST_PREPARED] + 1;
        chain[last_digest] = chain[LAST_PREPARED] | BIT(last_digest);
        job.prepared = job.prepared | BIT(last_digest);
        unsaved = unsaved | BIT(last_digest)
    }
    :: d_step { /* tell the writers that an epoch is saved */
        unsaved != 0 && IS_SAVED(FIRST(unsaved)) ->
        assert(HAS(chain[watermark], FIRST(unsaved)));
        unsaved = AFTER(unsaved, FIRST(unsaved))
    }
    :: d_step { /* failover */
        fault_count < MAX_FAULTS && table_owner == 0 ->
        fault_count++;
        table_owner = 1;
        round_running = false;
        verified = false;
        reset_committer(1, true)
    }
    :: d_step { /* all coordinator state is lost, and the job is submitted again */
        fault_count < MAX_FAULTS ->
        fault_count++;
        job.adopted = false;
        job.committed = 0;
        restart_coordinators()
    }
    :: d_step { /* every coordinator's disk is rolled back */
        fault_count < MAX_FAULTS && job.adopted ->
        fault_count++;
        forgotten_epoch_may_land = true;
        job.committed = LAST(chain[job.committed] & ~BIT(job.committed));
        restart_coordinators()
    }
    od
}

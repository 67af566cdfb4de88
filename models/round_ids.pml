/*
 * Round ids across a restore of every coordinator from a backup: RoundId, and WriterSession.onProgress.
 *
 * Two writers share a process, and so a stream: each sees the Progress of every round that has a member in that process.
 * A writer that is not a member keeps its last round, whose prepared epochs may still be saved. After a restore, terms and
 * round numbers repeat. The job has one slice, and continues from the table; commit.pml has that part.
 *
 * Checked: a writer tells its application that records are saved only if the table has them (P1).
 *
 * Bounds: ROUNDS rounds, MAX_EPOCH epochs of up to 2 records, MAX_RESTORES restores.
 */

typedef RoundId { byte term; byte number; byte incarnation };

/* The job's round, its one member, and the backup of the replicated state. */
RoundId round;
bool running;
bit member;
RoundId backup;
byte round_count;

byte table_epoch;
byte table_offset;

/* Each writer's last round, and the epoch that it has reported in it, if that is not yet saved. */
typedef Writer { RoundId round; byte epoch; byte end_offset };
Writer writers[2];

/* The latest Progress on the stream. */
RoundId progress_round;
byte saved_epoch;

#ifdef NO_INCARNATION
#define IS_SAME_ROUND(a, b) (a.term == b.term && a.number == b.number)
#else
#define IS_SAME_ROUND(a, b) (a.term == b.term && a.number == b.number && a.incarnation == b.incarnation)
#endif

inline copy(target, source) {
    target.term = source.term;
    target.number = source.number;
    target.incarnation = source.incarnation
}

active [2] proctype writer() {
    do
    :: atomic { /* stage and report an epoch */
        running && member == _pid && writers[_pid].epoch == 0 && table_epoch < MAX_EPOCH ->
        writers[_pid].epoch = table_epoch + 1;
        if
        :: writers[_pid].end_offset = table_offset + 1
        :: writers[_pid].end_offset = table_offset + 2
        fi
    }
    :: d_step { /* receive Progress */
        writers[_pid].epoch != 0 && writers[_pid].epoch <= saved_epoch && IS_SAME_ROUND(writers[_pid].round, progress_round) ->
        assert(writers[_pid].end_offset <= table_offset);
        writers[_pid].epoch = 0
    }
    od
}

active proctype coordinator() {
    do
    :: atomic { /* open a round, and align its member */
        round_count < ROUNDS ->
        round_count++;
        round.number++;
        running = true;
        if
        :: member = 0
        :: member = 1
        fi;
        copy(writers[member].round, round);
        writers[member].epoch = 0
    }
    :: d_step { /* commit the reported epoch, and send Progress */
        running && writers[member].epoch == table_epoch + 1 ->
        table_epoch++;
        table_offset = writers[member].end_offset;
        copy(progress_round, round);
        saved_epoch = table_epoch
    }
    :: d_step { /* take a backup */ copy(backup, round) }
    :: d_step { /* restore it; the restarted process is granted the term after the backup's */
        round.incarnation < MAX_RESTORES ->
        round.incarnation++;
        round.term = backup.term + 1;
        round.number = backup.number;
        running = false
    }
    od
}

/* Design E, section 5: a lock is any two of three lock words.

   One plain field X, on three replicas. Each applies the committed cuts when it likes, whether or not
   the writer's own requests have reached it. A cut closes once any one of them has applied it.

   Each hold is a process. Its CASes land in any order, also after the hold has ended. Under the lock
   its update adds one to X, or only tests X, or is refused. The second kind also stands for a guarded
   update that the ruling refuses. A hold that misses the lock just ends: the other holds stand for
   its next tries, and the combiner's updates for its forwarding.

   Every change adds one, so X also serves as the stamp. An update that commits must find in the order
   of the cuts what it found under its lock. A refusal must rest on a state that was the last closed
   one at some moment between its hand-over and its report. That is strict serializability.

   Every run is finite. At its end every hold has ended, the combiner has run all its updates, and
   every word is free. With -DFROZEN the last replica may stop for good, and only its own word is excused.

   Intact, a batch names the words that it frees. With -DBY_WAVE it names the hold, as in the draft. */

#include "common.h"

#ifndef N
#define N 3
#endif
#ifndef HOLDS                   /* the first two are of one writer, unless -DSTRANGERS */
#define HOLDS 2
#endif
#ifndef COMBINED
#define COMBINED 0
#endif
#define CUTS (HOLDS + 4 * COMBINED + 1)
#define ALL (BIT(N) - 1)
#define COUNT(set) (IN(0, set) + IN(1, set) + IN(2, set) + IN(3, set))
#if N == 3
#define EACH(step) :: step(0) :: step(1) :: step(2)
#else
#define EACH(step) :: step(0) :: step(1) :: step(2) :: step(3)
#endif

byte bad_lost_update, bad_false_refusal, bad_early_refusal, bad_leak, bad_stuck, bad_overtaken;

/* A lock word is a holder and a wave. Writer 1 is the one that may be evicted. */
#define WORD(holder, wave) ((holder) * 8 + (wave))
#define HOLDER(word) ((word) / 8)
#define COMBINER WORD(7, 0)

/* The unsettled cuts. Each has one batch, which may add one to X, and frees `words` for `who`.
   They are numbered from the last settled cut, to save states. */
byte who[CUTS + 2], words[CUTS + 2], cuts, closed;
bit edits[CUTS + 2];
bool evicted;
byte eviction;                  /* the cut that evicts writer 1 */

byte X[N], lock[N], applied[N], wanted;
bool frozen;
#define RUNS(r) (!frozen || r != N - 1)

/* The combiner's words: those that it has, those that it is after, and the cut that last freed each. */
byte held, sought, leaves[N];
byte backlog = COMBINED;

/* Known only to the checks. */
byte serial_X, visible_X;       /* X after the last cut, and after the last closed one */
byte live = HOLDS;              /* the holds that have not ended */
byte claimed;                   /* the words that the combiner has won or marked, while it waits for the lock */

hidden byte i, j;

#define MAY_CUT (cuts == closed)
#define SETTLED (applied[0] > 0 && applied[1] > 0 && applied[2] > 0 && applied[N - 1] > 0)
#define APPLIED_ANYWHERE (MAX(MAX(applied[0], applied[1]), MAX(applied[2], applied[N - 1])) == cuts)
#define LOWER(n) n = (n > 0 -> n - 1 : 0)

inline forget_settled()
{
    if
    :: closed > 0 && SETTLED ->
        for (i : 1 .. CUTS) { who[i] = who[i + 1]; words[i] = words[i + 1]; edits[i] = edits[i + 1] };
        for (i : 0 .. N - 1) { applied[i]--; LOWER(leaves[i]) };
        cuts--; closed--; LOWER(eviction)
    :: else
    fi; skip
}

inline cut(word, set, edit) { cuts++; who[cuts] = word; words[cuts] = set; edits[cuts] = edit; serial_X = serial_X + edit }

/* The applier and a give-back both hand a wanted word to the combiner. */
#ifdef WITHOUT_HAND_OVER
#define FREE(r) lock[r] = 0; wanted = wanted & ~BIT(r)
#else
#define FREE(r) lock[r] = (IN(r, wanted) -> COMBINER : 0); wanted = wanted & ~BIT(r)
#endif

#if defined(WITHOUT_NAMING)     /* as in the code: any word of that writer */
#define FREES(r, k) (words[k] != 0 && HOLDER(lock[r]) == HOLDER(who[k]))
#elif defined(WITHOUT_APPLIER)  /* a replica catches up as replay does, which frees the word of every slot that it writes */
#define FREES(r, k) (edits[k] || IN(r, words[k]) && HOLDER(lock[r]) == HOLDER(who[k]))
#elif defined(BY_WAVE)
#define FREES(r, k) (words[k] != 0 && lock[r] == who[k])
#else
#define FREES(r, k) (IN(r, words[k]) && HOLDER(lock[r]) == HOLDER(who[k]))
#endif

/* By D1 an eviction closes only when it settles. With -DEVENTS_LAG it closes like any other cut, and a word is
   stale where the eviction has been applied. That is also where the writer's next key works, to give its old words back. */
#if defined(EVENTS_LAG) || defined(WITHOUT_STALE_RULE)
#define CLOSABLE APPLIED_ANYWHERE
#else
#define CLOSABLE (APPLIED_ANYWHERE && (eviction != cuts || applied[0] == cuts && applied[1] == cuts && applied[2] == cuts))
#endif
#define GONE (evicted && closed >= eviction)
#define REVOKED(r) (evicted && applied[r] >= eviction)
#ifdef EVENTS_LAG
#define STALE(r) (HOLDER(lock[r]) == 1 && REVOKED(r))
#else
#define STALE(r) (HOLDER(lock[r]) == 1 && GONE)
#endif

/* The line with the lock word goes last, so this is one step. FETCH sees the slot half written. */
#define APPLY(r) d_step { RUNS(r) && applied[r] < cuts -> \
    applied[r]++; X[r] = X[r] + edits[applied[r]]; \
    if :: FREES(r, applied[r]) -> FREE(r) :: else fi; forget_settled() }

/* Any writer frees a stale word, and the mark with it. */
#define SWEEP(r) d_step { RUNS(r) && STALE(r) -> witness(1, true); lock[r] = 0; wanted = wanted & ~BIT(r); claimed = claimed & ~BIT(r) }

active proctype cluster()
{
end: do
    EACH(APPLY)
    :: d_step { closed < cuts && CLOSABLE -> closed++; visible_X = serial_X; forget_settled() }
#ifdef EVICTION
    :: d_step { !evicted && MAY_CUT -> evicted = true; cut(0, 0, 0); eviction = cuts }
    EACH(SWEEP)
#endif
#ifdef FROZEN
    :: d_step { !frozen -> frozen = true }
#endif
    :: timeout -> atomic {
        forbid(bad_stuck, live > 0 || backlog > 0);
#ifndef IGNORE_LEAKS
        forbid(bad_leak, lock[0] != 0 || lock[1] != 0 || lock[N - 1] != 0 && !frozen);
#endif
        witness(2, frozen && serial_X == HOLDS + COMBINED && X[N - 1] == 0 && lock[N - 1] != 0);
        break }
    od
}

/* The copy behind a winning CAS. `rank` is the stamp by which copies are compared, and a tie may go either way.
   If the replica is writing the next cut, one line is new and one is old, and X may be in either. */
#define IS_WRITING(r) (applied[r] < cuts && edits[applied[r] + 1])
#if defined(WITHOUT_HIGHER)     /* the copy that came last */
#define TAKE(stamp, value) rank = stamp; copy = value
#else
#define TAKE(stamp, value) if :: stamp >= rank -> rank = stamp; copy = value :: stamp <= rank && !first fi
#endif
#ifdef WITHOUT_OLDEST_LINE      /* as in the code, a copy has the stamp of its newest line */
#define TORN(r) TAKE(X[r] + 1, X[r])
#else
#define TORN(r) TAKE(X[r], X[r] + 1)
#endif
#ifdef NO_TEARS
#define FETCH(r) TAKE(X[r], X[r])
#else
#define FETCH(r) if :: TAKE(X[r], X[r]) :: IS_WRITING(r) -> TORN(r) fi
#endif

/* ---- A writer's hold ---- */

#if defined(WITHOUT_TWO)
#define IS_LOCKED (won != 0)
#elif defined(WITHOUT_ANY)      /* as today, it needs the primary */
#define IS_LOCKED (COUNT(won) >= 2 && IN(N - 1, won))
#else
#define IS_LOCKED (COUNT(won) >= 2)
#endif
#ifdef WITHOUT_GIVING_UP        /* it "cannot win a second" only when two are taken */
#define HAS_MISSED (COUNT(lost) >= 2)
#else
#define HAS_MISSED (lost != 0 && !IS_LOCKED)
#endif

#define KEY_WORKS(r) (RUNS(r) && !(HOLDER(mine) == 1 && REVOKED(r)))
#define STANDS (HOLDER(mine) != 1 || !evicted)

/* A refusal without the lock, on one answer. D4 wants an `applied` that has reached a `closed` which was read after the hand-over.
   The worst moment for the hand-over is the last. */
#if defined(WITHOUT_D4)
#define IS_BELIEVED(r) (lock[r] != 0)
#elif defined(WITHOUT_D4_FOR_ONE_WORD)
#define IS_BELIEVED(r) (lock[r] == 0 || applied[r] >= closed)
#else
#define IS_BELIEVED(r) (applied[r] >= closed)
#endif

#define CAS(r) atomic { asking && !IN(r, won | lost) && KEY_WORKS(r) -> \
    forbid(bad_false_refusal, IS_BELIEVED(r) && X[r] < visible_X); \
    if \
    :: lock[r] == 0 -> lock[r] = mine; first = (won == 0); won = won | BIT(r); \
        is_late = (first -> COUNT(claimed) >= 2 : is_late); \
        forbid(bad_overtaken, is_late && IS_LOCKED && COUNT(claimed) >= 2); \
        FETCH(r); first = false \
    :: else -> lost = lost | BIT(r); witness(3, HOLDS == 3 && lock[0] * lock[1] * lock[2] != 0 && \
        lock[0] != lock[1] && lock[1] != lock[2] && lock[0] != lock[2] && cuts == 0 && serial_X == 0) \
    fi }

/* A CAS that was unanswered when the hold ended. It may also never have been sent. */
#ifdef WITHOUT_LATE_GIVE_BACK
#define NOTE_LATE_WIN(r) skip
#define GIVEN_BLIND 0
#elif defined(WITHOUT_ANSWER_FIRST)     /* the give-back does not wait for the answer, and may overtake a CAS that is repeated */
#define NOTE_LATE_WIN(r) skip
#define GIVEN_BLIND stray
#else
#define NOTE_LATE_WIN(r) giving = giving | BIT(r)
#define GIVEN_BLIND 0
#endif
#define STRAY(r) atomic { IN(r, stray) && RUNS(r) -> stray = stray & ~BIT(r); \
    if :: KEY_WORKS(r) && lock[r] == 0 -> lock[r] = mine; NOTE_LATE_WIN(r); witness(4, X[r] == HOLDS + COMBINED) :: skip fi }
#define GIVE_BACK(r) d_step { IN(r, giving) && RUNS(r) -> giving = giving & ~BIT(r); \
    if :: KEY_WORKS(r) && lock[r] == mine -> FREE(r) :: else fi }

#define STOP_ASKING asking = false; stray = ALL & ~(won | lost); giving = giving | GIVEN_BLIND; lost = 0; rank = 0; is_late = false
#define END won = 0; copy = 0; live--

proctype hold(byte mine)
{
    bool asking = true, posted, first, is_late;
    byte won, lost, stray, giving, rank, copy;

end: do
    EACH(CAS)
    EACH(STRAY)
    EACH(GIVE_BACK)

    :: d_step { asking && HAS_MISSED -> STOP_ASKING; giving = giving | won; END }
#ifdef WITHOUT_ONE_END          /* it gives its only word back, and still counts it when a late answer comes */
    :: d_step { asking && lost != 0 && COUNT(won) == 1 && giving == 0 && lock[0] == mine -> giving = won }
#endif

    /* A refusal under the lock. L5 reports it when `closed` has reached the stamp, if the session still stands at the sequencer.
       The lock may have been reserved, so the hand-over may be as late as now. */
    :: d_step { asking && IS_LOCKED ->
        if
#ifdef WITHOUT_L5
        :: !(HOLDER(mine) == 1 && GONE) ->
#else
        :: !(HOLDER(mine) == 1 && GONE) && rank <= visible_X ->
#endif
#ifndef IGNORE_REFUSALS
            forbid(bad_false_refusal, copy < visible_X);
            forbid(bad_early_refusal, copy > visible_X);
#endif
            witness(5, X[0] < copy && IN(0, won))
        :: else
        fi;
        STOP_ASKING; giving = giving | won; END }

    /* The batch leaves, and then goes in a cut, unless the eviction comes first. */
    :: d_step { asking && IS_LOCKED -> witness(6, copy > visible_X); STOP_ASKING; posted = true;
#ifdef WITHOUT_KEEPING_BOTH     /* it keeps one word for the applier */
        giving = giving | (won & (won - 1))
#endif
        }
    :: atomic { posted && STANDS && MAY_CUT -> posted = false;
        forbid(bad_lost_update, copy != serial_X);
        witness(7, COUNT(held) == 1 && claimed != 0);
        if :: cut(mine, won, 1) :: cut(mine, won, 0) fi;
        END }
#ifdef WITHOUT_TEST_KEEPS       /* a hold that only tests is given back when its batch leaves */
    :: atomic { posted && won != 0 -> giving = giving | won; won = 0 }
#endif
#ifdef EVICTION
    :: d_step { (asking || posted) && !STANDS && (posted || GONE) -> if :: asking -> STOP_ASKING :: else fi; posted = false; END }
#endif
    od
}

/* ---- The combiner ---- */

/* A word that a batch frees is not asked for again until... */
#if defined(WITHOUT_LEAVING)    /* ...its cut has closed, as in the code */
#define HAS_LEFT(r) (closed >= leaves[r])
#elif defined(WITH_D8)          /* ...it has settled */
#define HAS_LEFT(r) (leaves[r] == 0)
#else                           /* ...that replica has applied it */
#define HAS_LEFT(r) (applied[r] >= leaves[r])
#endif
#ifdef WITHOUT_OWN_COPY         /* a third word's copy is compared like the others */
#define NEEDS_COPY true
#else
#define NEEDS_COPY (COUNT(held) < 2)
#endif
#define IS_WAITING (waiting && COUNT(held) < 2)
#define CLAIM(r) claimed = (IS_WAITING -> claimed | BIT(r) : 0)
#define IS_ASKED(r) (RUNS(r) && !IN(r, held) && HAS_LEFT(r) && (IS_WAITING || IN(r, sought)))

/* It takes a word that is free, stale or handed over, and marks any other. */
#define SEEK(r) atomic { IS_ASKED(r) && (lock[r] == 0 || lock[r] == COMBINER || STALE(r)) -> \
    lock[r] = COMBINER; wanted = wanted & ~BIT(r); sought = sought & ~BIT(r); \
    if :: NEEDS_COPY -> first = (held == 0); FETCH(r); first = false :: else fi; \
    held = held | BIT(r); CLAIM(r); \
    if :: COUNT(held) == 2 && waiting -> IN_FLIGHT :: else fi }
#ifdef WITHOUT_EVERY_MARK       /* it marks the first replica's word alone */
#define IS_MARKED(r) (r == 0)
#else
#define IS_MARKED(r) true
#endif
#define MARK(r) d_step { IS_ASKED(r) && lock[r] != 0 && lock[r] != COMBINER && !STALE(r) && !IN(r, wanted) -> \
    wanted = wanted | IS_MARKED(r) << r; sought = sought | BIT(r); CLAIM(r) }

/* When it has two, a CAS may still be on its way to the third. */
#define IN_FLIGHT if :: sought = ALL & ~held :: skip fi

#if defined(BY_WAVE) || defined(WITHOUT_NAMING)
#define LEAVES(r) true
#else
#define LEAVES(r) IN(r, held)
#endif
#ifdef WITHOUT_FOLLOW_UP        /* it forgets a word that it has marked, once it lets the lock go */
#define FORGET sought = 0
#else
#define FORGET skip
#endif
#define LET_GO for (j : 0 .. N - 1) { leaves[j] = (LEAVES(j) -> cuts : leaves[j]) }; held = 0; rank = 0; copy = 0; FORGET

active proctype combiner()
{
    bool waiting, first;
    byte rank, copy;

end: do
    :: d_step { backlog > 0 && !waiting -> waiting = true; claimed = (COUNT(held) < 2 -> held : 0) }
    EACH(SEEK)
    EACH(MARK)
#ifdef WITHOUT_KEEPING_ONE      /* like a writer, it gives back a word when it cannot win a second */
    :: d_step { waiting && held == 1 && wanted != 0 -> lock[0] = 0; held = 0; rank = 0; copy = 0 }
#endif

    /* It runs an update on its own copy, and keeps the lock or frees it in the same batch. */
    :: d_step { waiting && COUNT(held) >= 2 && MAY_CUT ->
        forbid(bad_lost_update, copy != serial_X);
        witness(8, frozen && lock[N - 1] == COMBINER && !IN(N - 1, held) && leaves[N - 1] > 0);
        witness(9, IN(0, wanted) && applied[0] < closed && who[applied[0] + 1] == lock[0]);
        waiting = false; backlog--; copy++; cut(COMBINER, 0, 1) }
    :: d_step { waiting && COUNT(held) >= 2 && MAY_CUT ->
        forbid(bad_lost_update, copy != serial_X);
        waiting = false; backlog--; cut(COMBINER, held, 1); LET_GO }

    /* Words that no update needs are freed in a batch too. */
    :: d_step { !waiting && held != 0 && MAY_CUT -> witness(10, COUNT(held) == 1); cut(COMBINER, held, 0); LET_GO }
#ifdef WITHOUT_FREEING_BATCH    /* it gives them back by CAS */
    :: d_step { !waiting && held == 3 -> lock[0] = 0; lock[1] = 0; held = 0; rank = 0; copy = 0 }
#endif
    od
}

init
{
    atomic {
        run hold(WORD(1, 1));
#if HOLDS > 1 && defined(STRANGERS)
        run hold(WORD(2, 1));
#elif HOLDS > 1
        run hold(WORD(1, 2));
#endif
#if HOLDS > 2
        run hold(WORD(3, 1))
#endif
    }
}

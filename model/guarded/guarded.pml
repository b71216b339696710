/* Guarded entries: an update is posted before its outcome is known, and is applied unless its cut names it.

   Node 0 has a plain field X and its lock, and node 1 a counter C. Both may lag by any number of cuts.
   Each of the writer's batches has one guarded update,

       if X == e and C < LIMIT then X := e + 1, C := C + 1        for any e

   whose CAS and two posts travel together. The writer tests X, and names the update as *void* if it misses the lock, if the
   test fails, or if it does not care to wait for an answer. The sequencer tests C, and names it as *refused*.
   A rival adds one to X under the lock, and takes one from C. The writer may be evicted at any moment. */

#include "../common.h"

#ifndef BATCHES
#define BATCHES 2
#endif
#ifndef PLACES
#define PLACES 2
#endif
#define LIMIT 1
#define CUTS (BATCHES + 1)
#define RIVAL 7                 /* in a cut or a lock word; the writer puts its batch's number there */
#define PLACE(node, batch) ((node) * PLACES + (batch) % PLACES)

byte bad_lost_update, bad_replica, bad_report, bad_freed, bad_leak, bad_limit;

mtype = { applies, void_update, refused, asked, won, lost };

byte X, C, lock, applied[2];
byte heading[2 * PLACES], body[2 * PLACES];     /* which batch each part of a place is from */
byte sent, landed[2];
byte expected[BATCHES + 1], copy[BATCHES + 1];
mtype hold[BATCHES + 1], said[BATCHES + 1];
bool giving[BATCHES + 1];

byte decided, ready, taken, size;               /* `size` is the sequencer's copy of C */
byte named[PLACES], named_up_to;                /* the names, on the sequencer, under their batch's number */
byte who[CUTS + 1], cuts;
mtype fate[CUTS + 1];
byte serial_X[CUTS + 1], serial_C[CUTS + 1];    /* known only to the checks: the state after each cut */
bool is_evicted;

#define SETTLED MIN(applied[0], applied[1])
#define IS_UNSETTLED(batch, n) (n <= cuts && n > SETTLED && who[n] == batch)
#define HAS_SETTLED(b) (b <= taken && !IS_UNSETTLED(b, b) && !IS_UNSETTLED(b, (b + 1)))

inline cut(whose, how, to_X, to_C)
{
    cuts++; who[cuts] = whose; fate[cuts] = how;
    serial_X[cuts] = serial_X[cuts - 1] + to_X; serial_C[cuts] = serial_C[cuts - 1] + to_C
}

#define NEXT (decided + 1)
#ifdef WITHOUT_G1_LOCK
#define HAS_LOCK (hold[NEXT] != asked)
#else
#define HAS_LOCK (hold[NEXT] == won)
#endif
#ifdef WITHOUT_G1_HOLDERS
#define IS_POSTED true
#else
#define IS_POSTED (landed[0] >= NEXT && landed[1] >= NEXT)
#endif

active proctype writer()
{
end: do
    :: atomic { !is_evicted && sent < BATCHES && (sent < PLACES || HAS_SETTLED((sent + 1 - PLACES))) ->
        sent++; hold[sent] = asked;
        if :: expected[sent] = serial_X[cuts] :: expected[sent] = X fi }
    :: d_step { decided < sent && HAS_LOCK && copy[NEXT] == expected[NEXT] && IS_POSTED ->
        said[NEXT] = applies; decided++ }
    :: d_step { decided < sent ->
        witness(1, landed[1] < NEXT && hold[NEXT] == won);
        said[NEXT] = void_update;
#ifndef WITHOUT_G3_GIVE_BACK
        giving[NEXT] = (hold[NEXT] != lost);
#endif
        decided++ }
    od
}

/* Each link keeps its requests in order (R1), but the lines of one WRITE land in any order. */
active [2] proctype link()
{
    byte node = _pid - 1;
#define COMING (landed[node] + 1)
#define ITS PLACE(node, COMING)
#ifdef WITHOUT_G4
#define MAY_HEAD true
#else
#define MAY_HEAD (body[ITS] == COMING)
#endif
end: do
    :: d_step { COMING <= sent && body[ITS] != COMING -> body[ITS] = COMING }
    :: d_step { COMING <= sent && heading[ITS] != COMING && MAY_HEAD -> heading[ITS] = COMING }
    :: d_step { COMING <= sent && heading[ITS] == COMING && body[ITS] == COMING -> landed[node]++ }
    od
}

active [BATCHES] proctype locking()
{
    byte batch = _pid - 2;
end:  d_step { hold[batch] == asked && !is_evicted ->
        hold[batch] = (lock == 0 -> won : lost); lock = (lock == 0 -> batch : lock); copy[batch] = X };
end2: d_step { giving[batch] && !is_evicted -> giving[batch] = false; lock = (lock == batch -> 0 : lock) }
}

#ifdef WITHOUT_G2_ORDER
#define MAY_TELL (ready < decided)
#else
#define MAY_TELL (ready < named_up_to)
#endif
#ifdef WITHOUT_G2_TAG
#define IS_NAMED (named[taken % PLACES] != 0)
#else
#define IS_NAMED (named[taken % PLACES] == taken)
#endif

active proctype sequencer()
{
end: do
    :: d_step { named_up_to < decided -> named_up_to++;
        if :: said[named_up_to] == void_update -> named[named_up_to % PLACES] = named_up_to :: else fi }
    :: d_step { MAY_TELL -> ready++ }
    :: d_step { taken < ready && !is_evicted -> taken++;
        if
        :: IS_NAMED -> cut(taken, void_update, 0, 0)
#ifdef WITHOUT_G5
            ; size++
#endif
        :: !IS_NAMED && size >= LIMIT ->
            forbid(bad_limit, serial_C[cuts] < LIMIT); witness(2, true); cut(taken, refused, 0, 0)
        :: else -> cut(taken, applies, 1, 1); size++
        fi;
        forbid(bad_report, (fate[cuts] == void_update) != (said[taken] == void_update));
        forbid(bad_lost_update, fate[cuts] == applies && expected[taken] != serial_X[cuts - 1]) }
    :: d_step { !is_evicted && SETTLED == cuts -> is_evicted = true }
    od
}

active proctype rival()
{
    byte found;
end: d_step { lock == 0 || is_evicted -> lock = RIVAL; found = X };
    d_step { forbid(bad_lost_update, found != serial_X[cuts]);
        found = (serial_C[cuts] > 0); cut(RIVAL, applies, 1, (0 - found)); size = size - found; found = 0 }
}

#if defined(WITHOUT_G3_VOID)
#define FREES true
#elif defined(WITHOUT_G3_REFUSED)
#define FREES (fate[n] == applies)
#else
#define FREES (fate[n] != void_update)
#endif

active [2] proctype applier()
{
    byte node = _pid % 2, n, entry;
end: do
    :: d_step { applied[node] < cuts ->
        applied[node]++; n = applied[node];
        entry = (who[n] != RIVAL && heading[PLACE(node, who[n])] == who[n] -> body[PLACE(node, who[n])] : 0);
        witness(3, who[n] != RIVAL && entry == 0 && body[PLACE(node, who[n])] == who[n]);
        if
        :: who[n] == RIVAL && node == 0 -> X = serial_X[n]; lock = 0
        :: who[n] == RIVAL && node == 1 -> C = C + serial_C[n] - serial_C[n - 1]
        /* What is left of an older batch has guards that this cut does not name. */
        :: entry != 0 && (fate[n] == applies || entry != who[n]) ->
            if :: node == 0 -> X = expected[entry] + 1 :: else -> C++ fi
        :: else
        fi;
        /* As in the code, the applier frees any lock of the writer's, whatever its serial. */
        if
        :: node == 0 && entry != 0 && FREES && lock != 0 && lock != RIVAL ->
            forbid(bad_freed, lock != who[n]); lock = 0
        :: else
        fi;
        forbid(bad_leak, node == 0 && who[n] != RIVAL && lock == who[n] && !giving[who[n]]);
        forbid(bad_replica, (node == 0 -> X != serial_X[n] : C != serial_C[n]));
        n = 0; entry = 0 }
    od
}

/* Which cut comes back: P5, P8, P9, P12 and P13 of README.md.

   Two shards lie on four disks. A disk's chains are reduced to the set of cuts that they reach. A disk may lag, hang,
   lose its log and begin again from a new base. Cuts are numbered across histories, so a set of cuts is one mask.
   receipts.pml shows that a recovery finds the last receipt in force, so here there is only one. */
#include "common.h"

#define DISKS 4
#ifndef CUTS
#define CUTS 2
#endif
#ifndef RECOVERIES
#define RECOVERIES 2
#endif
#ifdef WITHOUT_THREE
#define COPIES 2
#else
#define COPIES 3
#endif

#define COUNT(s)      (IN(0, s) + IN(1, s) + IN(2, s) + IN(3, s))
#define UP_TO(c)      (BIT((c) + 1) - 1)
/* The first shard is on disks 0 to 2, and the second on disks 1 to 3. */
#define FIRST(a, c)   (IN(c, a[0]) + IN(c, a[1]) + IN(c, a[2]))
#define SECOND(a, c)  (IN(c, a[1]) + IN(c, a[2]) + IN(c, a[3]))

byte bad_lost_sync, bad_mixed_state, bad_undone, bad_refused;

byte last, made;        /* the present cut, and the highest ever */
byte kept = 1;          /* the cuts that make up the present state; the others are void */
byte before[CUTS + 1];  /* the cut that each one followed */
byte durable, floor;

byte reach[DISKS] = 1;  /* what each disk has synced */
byte said[DISKS] = 1;   /* what the sequencer may believe of it, from any old answer */

byte seen;              /* the client's last cut */
bool has_gone_back;     /* since the client has connected */
byte synced = 1;        /* the cuts for which `sync` has returned */

byte recoveries, found[DISKS], gone, d, c, r;
bool is_damaged;

/* Forgets what no later step reads, which keeps the search small. */
inline tidy() {
    d_step {
        for (d : 0 .. DISKS - 1) {
            found[d] = 0;
#ifndef WITHOUT_FLOOR
            said[d] = said[d] & ~(BIT(floor) - 1);
#endif
#ifndef WITHOUT_ENDS
            reach[d] = reach[d] & kept;
#endif
            said[d] = said[d] & kept & ~UP_TO(durable)
        }
        for (c : 0 .. CUTS) { before[c] = (IN(c, kept) -> before[c] : 0) }
        d = 0; c = 0; r = 0; gone = 0; is_damaged = false
    }
}

active proctype cluster() {
end:
    do
    :: atomic { made < CUTS ->
        made++; before[made] = last; last = made; kept = kept | BIT(made);
        seen = (has_gone_back -> seen : made) }

    /* A disk syncs the cut after one that it reaches, or a new base. */
    :: atomic {
        select (d : 0 .. DISKS - 1); select (c : 0 .. CUTS);
        if
        :: IN(c, kept) && (c == last || IN(before[c], reach[d])) -> reach[d] = reach[d] | BIT(c); said[d] = said[d] | BIT(c)
#ifdef WITHOUT_FSYNC
        :: c == last -> said[d] = said[d] | BIT(c)
#endif
        :: else
        fi;
        skip; tidy() }

    /* It deletes all that it may. */
    :: atomic {
        select (d : 0 .. DISKS - 1);
#ifdef WITHOUT_KEEPING
        reach[d] = reach[d] & ~(BIT(floor) - 1);
#else
        reach[d] = reach[d] & (BIT(durable) | ~(BIT(floor) - 1));
#endif
        tidy() }

    /* A receipt comes into force. */
    :: atomic {
        select (c : 0 .. CUTS);
        if
#ifdef WITHOUT_FLOOR
        :: c > durable && IN(c, kept) && FIRST(said, c) >= COPIES && SECOND(said, c) >= COPIES ->
#else
        :: c > durable && c >= floor && IN(c, kept) && FIRST(said, c) >= COPIES && SECOND(said, c) >= COPIES ->
#endif
            durable = c; floor = MAX(floor, c)
        :: floor = MAX(floor, last)
        fi;
        skip; tidy() }

    /* `sync` returns. */
#ifdef WITHOUT_SAME_HISTORY
    :: atomic { durable >= seen ->
#else
    :: atomic { durable >= seen && !has_gone_back ->
#endif
        synced = synced | BIT(seen) | kept & UP_TO(seen);
        forbid(bad_lost_sync, synced & ~kept) }

    :: atomic { has_gone_back -> has_gone_back = false; seen = last }

    /* The power fails. Any disks are away, and one more may have lost the end of its log. */
    :: atomic { recoveries < RECOVERIES ->
        select (gone : 0 .. 15);
        d_step { for (d : 0 .. DISKS - 1) { found[d] = (IN(d, gone) -> 0 : reach[d]) }; d = 0 }
        if
        :: select (d : 0 .. DISKS - 1); select (c : 0 .. CUTS - 1); found[d] = found[d] & UP_TO(c); is_damaged = true
        :: skip
        fi;
        d_step {
            r = 255;
            for (c : 0 .. CUTS) {
                if
#ifdef WITHOUT_ENDS
                :: FIRST(found, c) > 0 && SECOND(found, c) > 0 -> r = c
#elif defined WITHOUT_EVERY_SHARD
                :: IN(c, kept) && FIRST(found, c) + SECOND(found, c) > 0 -> r = c
#else
                :: IN(c, kept) && FIRST(found, c) > 0 && SECOND(found, c) > 0 -> r = c
#endif
                :: else
                fi
            }
            if
#ifdef WITHOUT_PROOF
            :: r != 255 ->
#else
            :: r != 255 && r >= durable ->
#endif
                forbid(bad_undone, !IN(r, kept));
                forbid(bad_mixed_state, FIRST(found, r) == 0 || SECOND(found, r) == 0);
                witness(1, r > durable && COUNT(gone) == 2);
                witness(2, recoveries == 1 && r == durable && r < last && floor > durable);
                recoveries++; last = r; kept = kept & UP_TO(r); has_gone_back = true;
                forbid(bad_lost_sync, synced & ~kept)
            :: else ->
                forbid(bad_refused, COUNT(gone) + is_damaged <= 2);
                witness(3, r != 255)
            fi
        }
        tidy() }
    od
}

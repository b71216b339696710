/* Maps that follow one with no cuts, and seal none of its witnesses: C9 of README.md.

   The state is one number, which each cut raises. A map is only its witnesses, and one, two or
   three nodes may be the next. Who has which records, and rival claims, are left to epochs.pml.
   A map of fewer than three chooses freely whether its reads ask the register.

   A node that takes no steps may have crashed or be cut off, and nobody can tell which. One that
   has restarted is known to have ended. The reader may use any map that has opened. */

#include "../common.h"

#define NODES  4
#define EPOCHS 4

byte bad_stale_read;

#define COUNT(set) (IN(0, set) + IN(1, set) + IN(2, set) + IN(3, set))
#define ANY_NODE(step) :: step(0) :: step(1) :: step(2) :: step(3)
/* Nodes are alike, so these sets do for all: they are apart, or overlap in each way. */
#define ANY_SET(step)  :: step(3) :: step(4) :: step(6) :: step(8) :: step(7) :: step(14)

byte opened = 1;
byte witnesses[EPOCHS + 1];
byte running[EPOCHS + 1];       /* those of them that have not restarted since */
bool asks[EPOCHS + 1];          /* its reads ask the register */
byte unsealed;                  /* the earlier maps whose witnesses the last one lists */
byte state[EPOCHS + 1];
byte key[NODES];                /* the map that it serves, or 0 */
byte knows[NODES];              /* the last map that it has acted on */
byte sealed;                    /* for the next map */
byte acknowledged, restarts;
bool was_held;                  /* some map has listed unsealed witnesses */

#define t t_
hidden byte t, listed;

#define MAKES_CUTS (COUNT(witnesses[opened]) == 3 && unsealed == 0)
#define SERVING(e) ((key[0] == e) | (key[1] == e) << 1 | (key[2] == e) << 2 | (key[3] == e) << 3)
#define HEARD      ((knows[0] == opened) | (knows[1] == opened) << 1 | (knows[2] == opened) << 2 | \
                    (knows[3] == opened) << 3)
#define ALL_SERVE(e) ((SERVING(e) & witnesses[e]) == witnesses[e])

#ifdef WITHOUT_C9_ALL_ENDED     /* one that is silent counts as having ended */
#define ENDED(e) (e < opened)
#else
#define ENDED(e) (running[e] != witnesses[e])    /* a read needs every witness */
#endif
#define MAY_FOLLOW (!MAKES_CUTS || (sealed & running[opened]) != 0)

#define learn(n) d_step { knows[n] < opened -> knows[n] = opened; key[n] = (IN(n, running[opened]) -> opened : 0) }
#define seal(n)  d_step { opened < EPOCHS && key[n] == opened -> sealed = sealed | BIT(n); key[n] = 0 }

inline restart(n)
{
    d_step { restarts < 1 ->
        restarts++; key[n] = 0; knows[n] = opened; sealed = sealed & ~BIT(n);
        for (t : 1 .. EPOCHS) { running[t] = running[t] & ~BIT(n) };
        skip }
}

inline open_asking(set, asking)
{
    d_step { opened < EPOCHS && (set & running[opened] & ~sealed) == 0 && MAY_FOLLOW && !(asking && COUNT(set) == 3) ->
        /* The other nodes of the set serve nothing under this map, so they can be sealed in this very step. */
        for (t : 0 .. NODES - 1) { if :: IN(t, set) -> knows[t] = opened; key[t] = 0 :: else fi };
        listed = 0;
#ifndef WITHOUT_C9_CARRIED      /* only the map just before is remembered */
        for (t : 1 .. opened - 1) {
            if :: IN(t, unsealed) && (HEARD & running[t]) == 0 && !ENDED(t) -> listed = listed | BIT(t) :: else fi };
#endif
#ifndef WITHOUT_C9_UNSEALED
        if :: (sealed & running[opened]) == 0 && !ENDED(opened) && !asks[opened] -> listed = listed | BIT(opened) :: else fi;
#endif
        witness(2, IN(1, listed) && ALL_SERVE(1));
        witness(3, COUNT(listed) == 2);
        was_held = was_held || unsealed != 0 && restarts == 0;
        opened++; unsealed = listed; sealed = 0;
        witnesses[opened] = set; running[opened] = set; asks[opened] = asking; state[opened] = state[opened - 1];
        printf("map %d has the witnesses 0x%x, and lists those of the maps 0x%x\n", opened, set, unsealed) }
}
#define open(set) open_asking(set, false) :: open_asking(set, true)

active proctype cluster()
{
    byte n;
    atomic {
        if :: witnesses[1] = 1 :: witnesses[1] = 3 fi;
        if :: asks[1] = true :: skip fi;
        running[1] = witnesses[1];
        for (n : 0 .. NODES - 1) { knows[n] = 1; key[n] = IN(n, witnesses[1]) } };
end: do
    ANY_NODE(learn)
    ANY_NODE(seal)
    :: restart(0) :: restart(1)
    ANY_SET(open)
    :: d_step { MAKES_CUTS && ALL_SERVE(opened) ->
        witness(1, opened > 1 && ALL_SERVE(1));
        witness(4, was_held && restarts == 0);
        printf("a cut closes under map %d\n", opened);
        state[opened]++; acknowledged = state[opened] };
        break                   /* later steps could only take keys away from the maps that lack this cut */
    od
}

#ifdef WITHOUT_C9_STORE
#define CONFIRMED true
#else
#define CONFIRMED (opened == e)
#endif

/* Only a read that begins after the cut has been acknowledged can be stale. */
active proctype reader()
{
    byte e;
#ifdef WITHOUT_C9_FRESH         /* an answer of the register from before the read will do */
end_early: atomic { opened == 1 -> e = 1 };
end_begin: acknowledged > 0;
#else
end_begin: atomic { acknowledged > 0 -> select(e : 1 .. opened) };
end_asking: !asks[e] || CONFIRMED;
#endif
end_reading:
    atomic { ALL_SERVE(e) ->
        printf("a read under map %d\n", e);
        forbid(bad_stale_read, state[e] < acknowledged) }
}

/* C10 and C11: the configuration store goes back while the members are split in two.

   Each side has a witness and a replica of every shard, and so could go on alone. They last heard each other at
   time 0. A side that is stopped, or cut off from the store, is one that takes no steps while time passes.
   A side of fewer than three machines can record a map that only serves reads, and one with new nodes that makes
   cuts. With -DTHREE, side 1 has three machines, and its first map makes cuts. */

#include "common.h"

#define RESTORING_MIN 1
#define UNWATCHED_MAX 3
#define NOTICE        4
#define LONG          5           /* times count no further */
#define PROPOSALS     4
#ifndef RESTORES
#define RESTORES 1
#endif
#ifdef THREE
#define has_three(s) ((s) == 1)
#else
#define has_three(s) false
#endif

/* A side's maps follow each other in this order, from the map that both had. */
#define COMMON     0
#define READING(s) (1 + 2 * (s))
#define CUTTING(s) (2 + 2 * (s))
#define is_ancestor(old, s) ((old) < map[s] && ((old) == COMMON || (old) == READING(s)))
#define NOBODY 2

byte bad_stale_read, bad_lost_update;

byte stored, proposed, proposer = NOBODY;
bool in_doubt;
byte saved, saved_proposed, saved_proposer = NOBODY;
bool saved_doubt;
byte down_for, restores;

byte map[2];
bool updated[2];                  /* it has acknowledged an update */
byte unwatched[2], longest_gap[2];
bool contested[2];
byte last_age[2];                 /* the most that the age of the last proposal can be */
byte seen[2];                     /* the highest epoch that the store has shown it */
bool proposing[2];
byte proposal_age[2];
bool shown[2], noticed[2];
byte shown_for[2];

#if defined(OLD_RULE) || defined(WITHOUT_C11_WATCH)
#define has_kept_watch(s) true    /* to wait for a while first excludes no run */
#else
#define gap(s) MAX(longest_gap[s], unwatched[s])
#ifdef WITHOUT_C11_THREE
#define is_owed_notice(s) (!contested[s])
#else
#define is_owed_notice(s) (!contested[s] && !has_three(1 - (s)))
#endif
#define has_kept_watch(s) (gap(s) <= RESTORING_MIN || (gap(s) <= UNWATCHED_MAX && is_owed_notice(s)))
#endif

#if defined(OLD_RULE) || defined(WITHOUT_C11_NOTICE)
#define has_given_notice(s) true
#else
#define has_given_notice(s) (has_three(s) || (proposal_age[s] >= NOTICE && unwatched[s] <= RESTORING_MIN))
#endif

#if defined(OLD_RULE) || defined(WITHOUT_C11_READS)
#define may_read(s) true
#else
#define may_read(s) (noticed[s] || unwatched[s] <= UNWATCHED_MAX)
#endif

#define is_in_order(s) (stored == map[s] && !in_doubt)

inline look(s) {
    if
    :: is_ancestor(stored, s) || (stored == map[s] && proposed < seen[s]) ->
        stored = map[s]; proposed = MAX(proposed, seen[s]); proposer = NOBODY; in_doubt = true
    :: else
    fi;
    last_age[s] = (proposed > seen[s] -> unwatched[s] : last_age[s]);
    seen[s] = MAX(seen[s], proposed);
    if
    :: is_in_order(s) ->
#ifndef WITHOUT_C11_ANEW
        proposal_age[s] = (unwatched[s] > RESTORING_MIN -> 0 : proposal_age[s]);
#endif
#ifndef WITHOUT_C11_CONTEST
        contested[s] = contested[s] || (unwatched[s] > RESTORING_MIN && proposer == 1 - s
                                        && last_age[s] > UNWATCHED_MAX);
#endif
        longest_gap[s] = MAX(longest_gap[s], unwatched[s]); unwatched[s] = 0;
        noticed[s] = noticed[s] || shown_for[s] >= NOTICE;
        shown[s] = (map[s] == READING(s))
    :: else -> shown[s] = false; shown_for[s] = 0
    fi;
    last_age[s] = (proposer == 1 - s -> last_age[s] : LONG);
    if
    :: !is_in_order(s) || proposer != s -> proposing[s] = false; proposal_age[s] = 0
    :: else
    fi
}

/* Its members have just been sealed, so nothing can have followed the new map. */
inline record(s, next) {
    witness(1, next == CUTTING(s) && longest_gap[s] == UNWATCHED_MAX);
    witness(2, next == CUTTING(s) && map[1 - s] != COMMON);
    map[s] = next; stored = next; proposer = NOBODY;
    proposing[s] = false; proposal_age[s] = 0;
    unwatched[s] = 0; longest_gap[s] = 0; contested[s] = false;
    shown[s] = (next == READING(s)); shown_for[s] = 0; noticed[s] = false
}

inline read(s) { forbid(bad_stale_read, updated[1 - s]) }

#define can_record(s) (down_for == 0 && proposing[s] && proposer == s && is_in_order(s) && has_kept_watch(s))

active [2] proctype side() {
    byte s = _pid;
end:
    do
    :: d_step { down_for == 0 -> look(s) }
    :: d_step { down_for == 0 && map[s] != CUTTING(s) && !proposing[s] && proposed < PROPOSALS ->
            look(s);
            if
            :: is_in_order(s) && has_kept_watch(s) -> proposer = s; proposing[s] = true; proposed++; seen[s] = proposed
            :: else
            fi }
    :: d_step { can_record(s) && map[s] == COMMON && !has_three(s) -> record(s, READING(s)) }
    :: d_step { can_record(s) && has_given_notice(s) -> record(s, CUTTING(s)) }
    :: d_step { map[s] == CUTTING(s) -> updated[s] = true; forbid(bad_lost_update, updated[1 - s]) }
#ifndef UPDATES_ONLY
    :: d_step { map[s] == READING(s) && !has_three(1 - s) && may_read(s) ->
            witness(3, unwatched[s] == LONG);
            read(s) }
    /* C9: where three machines are missing, each read asks the store. */
    :: d_step { map[s] == READING(s) && has_three(1 - s) && down_for == 0 ->
            look(s);
            if
            :: is_in_order(s) && has_kept_watch(s) -> read(s)
            :: else
            fi }
#endif
    od
}

#define age(time, runs) time = ((runs) -> MIN(time + 1, LONG) : 0)

inline pass_time(s) {
    age(unwatched[s], true); age(last_age[s], true);
    age(proposal_age[s], proposing[s]); age(shown_for[s], shown[s])
}

active proctype surroundings() {
end:
    do
    :: d_step { pass_time(0); pass_time(1); down_for = MAX(down_for, 1) - 1 }
    :: d_step { restores < RESTORES ->
            saved = stored; saved_proposed = proposed; saved_proposer = proposer; saved_doubt = in_doubt }
    :: d_step { restores < RESTORES ->
            restores++; stored = saved; proposed = saved_proposed; proposer = saved_proposer; in_doubt = saved_doubt;
#ifdef INSTANT
            /* A backup from between two changes comes back in no time. */
            down_for = (saved_proposer == NOBODY -> 0 : RESTORING_MIN + 1)
#else
            down_for = RESTORING_MIN + 1
#endif
        }
    od
}

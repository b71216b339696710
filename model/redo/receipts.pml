/* Which receipt a recovery goes by: P6, P7 and P11 to P13 of README.md.

   There is no configuration store here, as if it were emptied before every step. Nothing ever has to end either:
   the sequencer of every history may go on, recoveries overlap, and any of them may stop for good between two steps.
   A receipt reaches only some disks, which is how a power cut leaves it. */
#include "common.h"

#define DISKS 5
#define ALL   31
#ifndef RECEIPTS
#define RECEIPTS 3      /* besides the first */
#endif
#ifndef RECOVERIES
#define RECOVERIES 2
#endif
#ifndef FIRST_ROLL
#define FIRST_ROLL 7
#endif

#define COUNT(s)          (IN(0, s) + IN(1, s) + IN(2, s) + IN(3, s) + IN(4, s))
#define MOST(set, roll)   (2 * COUNT((set) & (roll)) > COUNT(roll))
#define BOTH(set, r)      (MOST(set, roll[r]) && MOST(set, former[r]))
/* Within one history, receipts are made in the order of their indices. */
#define NEWER(a, b)       (history[a] > history[b] || (history[a] == history[b] && (a) > (b)))

#ifdef WITHOUT_FORMER_READ
#define IS_PROVED         MOST(set, roll[r])
#elif defined WITHOUT_MAJORITY_READ
#define IS_PROVED         (COUNT(set & roll[r]) >= 2 && COUNT(set & former[r]) >= 2)
#else
#define IS_PROVED         BOTH(set, r)
#endif

byte bad_same_number, bad_lost_receipt, bad_two_histories, bad_refused;

/* By receipt. `line` has the receipt itself, and those from which it descends. */
byte history[RECEIPTS + 1], roll[RECEIPTS + 1], former[RECEIPTS + 1], line[RECEIPTS + 1];
byte made;
byte in_force = 1;
byte heads = 1;         /* the last receipt of each history that runs */

/* By disk. A disk with no receipt is taken to have the first, which no other is older than. */
byte held[DISKS], sealed[DISKS];

/* The recovery that has sealed and chosen, and has yet to write. */
byte recoveries, number, chosen, present;
bool has_forgotten;

byte set, i, r, took;

/* The steps use these sets of disks, to keep the search small. `judge` uses all 32. */
inline some_set() {
    if :: set = 1 :: set = 16 :: set = 3 :: set = 6 :: set = 24 :: set = 14 :: set = 28 :: set = 21 :: set = 27 fi
}

inline newest_in_set() {
    r = 0;
    for (i : 0 .. DISKS - 1) { r = (IN(i, set) && NEWER(held[i], r) -> held[i] : r) }
    i = 0
}

/* What would a recovery go by, if the power failed now? */
inline judge() {
    for (set : 0 .. ALL) {
        newest_in_set();
        if
        :: IS_PROVED ->
            forbid(bad_lost_receipt, in_force & ~line[r]);
            witness(1, history[r] > 0 && !IN(r, in_force));
            witness(2, set == 24)
        :: else ->
            forbid(bad_refused, COUNT(set) >= 3 && roll[r] == ALL && former[r] == ALL);
            witness(3, set == 7)
        fi
    }
    set = 0
}

/* Offers the receipt just made to the disks in `set`. */
inline offer(is_enough) {
    d_step {
        took = 0;
        for (i : 0 .. DISKS - 1) {
            if
#ifdef WITHOUT_FENCE
            :: IN(i, set) && NEWER(made, held[i]) ->
#else
            :: IN(i, set) && NEWER(made, held[i]) && history[made] >= sealed[i] ->
#endif
                held[i] = made; took = took | BIT(i)
            :: else
            fi
        }
        if
        :: is_enough ->
            forbid(bad_two_histories, in_force & ~line[made]);
            in_force = in_force | BIT(made)
        :: else
        fi;
        judge()
    }
}

inline tidy() { set = 0; i = 0; r = 0; took = 0 }

active proctype cluster() {
    d_step { roll[0] = FIRST_ROLL; former[0] = FIRST_ROLL; line[0] = 1 }
end:
    do
    /* A sequencer makes a receipt. After a failover it may not know that the last one came into force. */
    :: atomic { made < RECEIPTS ->
        select (r : 0 .. RECEIPTS);
        if
        :: IN(r, heads) ->
            made++;
            heads = heads & ~BIT(r) | BIT(made);
            history[made] = history[r];
            line[made] = line[r] | BIT(made);
            if
            :: IN(r, in_force) -> former[made] = roll[r]
#ifdef WITHOUT_WAITING
            :: former[made] = roll[r]
#endif
            :: former[made] = former[r]
            fi;
            if :: roll[made] = 7 :: roll[made] = 28 :: roll[made] = ALL fi;
            some_set();
#ifdef WITHOUT_FORMER_WRITE
            offer(MOST(took, roll[made]))
#elif defined WITHOUT_MAJORITY_WRITE
            offer(COUNT(took & roll[made]) >= 2 && COUNT(took & former[made]) >= 2)
#else
            offer(BOTH(took, made))
#endif
        :: else
        fi;
        tidy() }

    /* A recovery seals the disks that it finds, and takes their newest receipt. One that is refused changes nothing. */
    :: atomic { recoveries < RECOVERIES && made < RECEIPTS ->
        some_set();
        d_step {
            newest_in_set();
            if
            :: IS_PROVED ->
                recoveries++; chosen = r; present = set; number = 0;
                for (i : 0 .. DISKS - 1) {
#ifdef WITHOUT_SYNCED_SEAL
                    number = (IN(i, set) -> MAX(number, history[held[i]]) : number)
#else
                    number = (IN(i, set) -> MAX(number, MAX(sealed[i], history[held[i]])) : number)
#endif
                }
                number++;
                for (i : 0 .. DISKS - 1) { sealed[i] = (IN(i, set) -> number : sealed[i]) }
                i = 0
            :: else
            fi
        }
        tidy() }

    /* It has loaded the shards, and writes the new history's first receipt. */
    :: atomic { number > 0 && made < RECEIPTS ->
        for (i : 0 .. made) { forbid(bad_same_number, history[i] == number) }
        made++;
        history[made] = number;
        line[made] = line[chosen] | BIT(made);
        roll[made] = roll[chosen];
        former[made] = former[chosen];
#ifdef WITHOUT_SAME_ROLLS
        former[made] = roll[chosen];
#endif
        if :: set = present :: set = present & 1 :: set = present & 4 :: set = present & 16 :: set = present & 24 fi;
        offer(BOTH(took, made));
        heads = (IN(made, in_force) -> heads | BIT(made) : heads);
        number = 0; chosen = 0; present = 0;
        tidy() }

#ifdef WITHOUT_NEW_ID
    /* A disk has lost its receipt, and still counts. */
    :: atomic { !has_forgotten -> select (i : 0 .. DISKS - 1); held[i] = 0; has_forgotten = true; d_step { judge() }; tidy() }
#endif
    od
}

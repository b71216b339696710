/* How the arbiter comes by the value of one counter: from either of two lookups that may be late, or from the stock of its shard,
   which lists it only if it is not zero. Each cut changes the counter. A blind one does so while the arbiter has no entry for it.
   The one replica lags freely, and each request is read and answered at any later moments. */

#include "../common.h"

#define CUTS 4
#define TICKETS 3

byte bad_value;

mtype = { lacking, awaited, known, idle, sent, read };

byte after[CUTS + 1], cuts, applied;    /* the counter after each cut */

mtype state = lacking;
byte value, ticket, last_blind, held_until, last_change;
bool has_been_full, is_covered;

mtype lookup[2] = idle, stock = idle;
byte lookup_ticket[2], lookup_value[2], stock_value;

#ifdef WITHOUT_B4_FULL
#define HAS_ALL true
#else
#define HAS_ALL (!has_been_full)
#endif
#ifdef WITHOUT_B4_SETTLED
#define MAY_ASK true
#else
#define MAY_ASK (last_blind <= applied)
#endif
#ifdef WITHOUT_B4_TICKET
#define IS_AWAITED(i) (state == awaited)
#else
#define IS_AWAITED(i) (state == awaited && lookup_ticket[i] == ticket)
#endif

inline learn(it)
{
    state = known; value = it;
    forbid(bad_value, value != after[cuts])
}

inline change(by)
{
    cuts++; after[cuts] = (after[cuts - 1] + by) % 3;
    if
    :: state == known -> value = after[cuts]; last_change = cuts
    :: else -> last_blind = cuts;
#ifndef WITHOUT_B4_BLIND
        is_covered = false; stock = idle; stock_value = 0
#endif
    fi
}

active proctype sequencer()
{
end: do
    :: d_step { cuts < CUTS && state != awaited -> change(1) }
    :: d_step { cuts < CUTS && state != awaited -> change(2) }
    :: d_step { state == known && last_change <= applied -> state = lacking; value = 0; has_been_full = true }
    :: d_step { state == lacking && is_covered && HAS_ALL -> learn(0); witness(1, cuts > 0) }
    :: d_step { state == lacking && ticket < TICKETS -> state = awaited; ticket++; held_until = last_blind }
    :: d_step { stock == idle && !is_covered && MAY_ASK && HAS_ALL -> stock = sent }
    :: d_step { stock == sent -> stock = read; stock_value = after[applied] }
    :: d_step { stock == read ->
        if :: stock_value != 0 && state != known && HAS_ALL -> learn(stock_value); witness(2, true) :: else fi;
        stock = idle; stock_value = 0; is_covered = true }
    :: d_step { applied < cuts -> applied++ }
    od
}

active [2] proctype request()
{
    byte i = _pid - 1;
end: do
    :: d_step { lookup[i] == idle && state == awaited && held_until <= applied -> lookup[i] = sent; lookup_ticket[i] = ticket }
    :: d_step { lookup[i] == sent -> lookup[i] = read; lookup_value[i] = after[applied] }
    :: d_step { lookup[i] == read ->
        if :: IS_AWAITED(i) -> learn(lookup_value[i]) :: else -> witness(3, state == awaited) fi;
        lookup[i] = idle; lookup_ticket[i] = 0; lookup_value[i] = 0 }
    od
}

/* The arbiter: it decides conditions on a bounded counter C from a value that it may lack, forget, or lose with its epoch.

   An *arrival* is   if C < LIMIT then fetch C, C := C + 1, X := X + 1   and a *departure* is   C := C - 1.
   X is a plain field, whose lock the writer keeps throughout. The writer and the combiner each make some of both, and a
   cut has one of them. The one replica lags freely, and each decision is checked against it as it is applied. */

#include "../common.h"

#define WRITES 3
#define COMBINED 2
#define CUTS (WRITES + COMBINED)
#define START 8                 /* so that departures keep C within a byte */
#define LIMIT (START + 1)

byte bad_limit, bad_fetch, bad_lost_update, bad_report;

mtype = { none, arrival, refusal, departure, lacking, awaited, known };

typedef Decision { mtype what = none; byte fetched; byte sets_X };

Decision cut[CUTS + 1], posting;        /* `posting` is the combiner's, on its way to a cut */
byte cuts, stored, applied;
byte C = START, X;

mtype state = lacking;
byte value, answer, last_change;

mtype petition = none, ruling = none;   /* the writer's, and what the metadata keeps for it */
byte sets_X, copy, in_cut, written, combined;
bool is_waiting;

inline decide(asked, decision)
{
    decision.fetched = value;
    if
    :: asked == departure -> decision.what = departure; value--
    :: asked == arrival && value < LIMIT -> decision.what = arrival; value++
    :: else -> decision.what = refusal; witness(1, true)
#ifdef WITHOUT_B1
        ; value++
#endif
    fi
}

#ifdef WITHOUT_B3
#define HAS_COPY true
#else
#define HAS_COPY (copy == X)
#endif

active proctype writer()
{
end: do
    :: atomic { !is_waiting && written < WRITES && HAS_COPY -> written++; is_waiting = true; in_cut = 0;
        if :: petition = departure; sets_X = 0 :: petition = arrival; copy++; sets_X = copy fi }
    :: d_step { !is_waiting && copy != X -> copy = X }
    :: d_step { is_waiting && petition == none && in_cut <= applied ->
        forbid(bad_report, in_cut > 0 && (ruling == refusal) != (cut[in_cut].what == refusal));
        is_waiting = false; ruling = none }
    od
}

#ifdef WITHOUT_B4
#define MAY_FORGET true
#elif defined(WITHOUT_B4_COMBINER)
#define MAY_FORGET (last_change <= applied)
#else
#define MAY_FORGET (last_change <= applied && posting.what == none)
#endif
#ifdef WITHOUT_B5
#define MAY_HEAR true
#else
#define MAY_HEAR (posting.what == none)
#endif

active proctype sequencer()
{
end: do
    :: d_step { state == lacking -> state = awaited }
    :: d_step { state == awaited && answer == 0 -> answer = C; witness(2, last_change > 0) }
    :: d_step { answer != 0 -> value = answer; answer = 0; state = known }
    :: d_step { state == known && MAY_FORGET -> state = lacking; value = 0 }
    :: d_step { petition != none && state == known && stored == cuts && MAY_HEAR ->
        cuts++; decide(petition, cut[cuts]); cut[cuts].sets_X = sets_X;
        ruling = cut[cuts].what; petition = none; in_cut = cuts; last_change = cuts }
    :: atomic { posting.what == none && combined < COMBINED && state == known -> combined++;
        if :: true -> decide(arrival, posting) :: true -> decide(departure, posting) fi }
    :: d_step { posting.what != none && stored == cuts ->
        cuts++; cut[cuts].what = posting.what; cut[cuts].fetched = posting.fetched; cut[cuts].sets_X = 0;
        posting.what = none; posting.fetched = 0; last_change = cuts }
    :: d_step { stored < cuts -> stored++ }
    od
}

inline apply()
{
    applied++;
    forbid(bad_limit, cut[applied].what == (C < LIMIT -> refusal : arrival));
    forbid(bad_fetch, cut[applied].what == arrival && cut[applied].fetched != C);
    if
    :: cut[applied].what == arrival && cut[applied].sets_X > 0 ->
        forbid(bad_lost_update, cut[applied].sets_X != X + 1); C++; X = cut[applied].sets_X
    :: cut[applied].what == arrival && cut[applied].sets_X == 0 -> C++
    :: cut[applied].what == departure -> C--
    :: else
    fi
}

active proctype replica()
{
end: do :: d_step { applied < stored -> apply() } od
}

/* The open cut is lost, and the replica serves again once it has applied the others (C4). */
active proctype failover()
{
    d_step {
        cuts = stored; last_change = 0;
        do :: applied < cuts -> apply() :: else -> break od;
        witness(3, is_waiting && in_cut > 0 && in_cut <= cuts && ruling == refusal);
        in_cut = (in_cut > cuts -> 0 : in_cut); petition = none; posting.what = none; answer = 0;
#ifndef WITHOUT_B4_EPOCH
        state = lacking; value = 0;
#endif
#ifdef WITHOUT_B6
        ruling = none;
#endif
    }
}

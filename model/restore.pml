/* C10 and C11: the configuration store goes back or is emptied, while each of some sides could go on alone.

   A side has a witness and a replica of every shard, on any number of machines. There is no time. A side that is
   stopped or cut off is one that takes no steps, or whose probes get no answers. A request, its arrival at the store and
   the check that follows it are separate steps, so the store can go back between any two. */

#include "common.h"

#ifndef SIDES
#define SIDES 2
#endif
#ifndef FAULTS
#define FAULTS 1
#endif
#ifndef PROPOSALS
#define PROPOSALS 3
#endif
#define ALL (BIT(SIDES) - 1)

/* A map is the set of its own epoch and those of its ancestors. An empty store has the empty set. */
#define FIRST 1
#define descends(new, old) (((new) & (old)) == (old))

typedef Value { byte map = FIRST; byte proposed, proposer; bool in_doubt };
#define same(a, b) (a.map == b.map && a.proposed == b.proposed && a.proposer == b.proposer && a.in_doubt == b.in_doubt)
#define set(to, m, p, who, doubt) to.map = m; to.proposed = p; to.proposer = who; to.in_doubt = doubt
#define copy(to, from) set(to, from.map, from.proposed, from.proposer, from.in_doubt)

byte bad_two_sides_serve, bad_epoch_used_twice;

Value store, backup;
byte faults, proposals;
byte leap;                        /* a leap is taken to pass every epoch that was ever proposed */
byte epochs;                      /* the set of those that their coordinators have opened */
byte line;                        /* the same with their ancestors */

#define IDLE     0
#define SENT     1
#define ANSWERED 2
byte map_of[SIDES] = FIRST;
byte sealed[SIDES];
bool is_recording[SIDES];
bool has_restarted[SIDES];        /* since that side's last check */

#define me (_pid + 1)
#define own map_of[_pid]

#define swap(m, p, who, doubt) set(message, m, p, who, doubt); phase = SENT; has_sent_doubt = doubt

inline propose(above) {
    proposals++; proposal = MAX(known.proposed, above) + 1; leap = MAX(leap, proposal);
    swap(own, proposal, me, false)
}

inline ask_afresh() {
#ifndef WITHOUT_C11_FRESH
    answers = 0;
#endif
    vouchers = BIT(_pid)
}

inline check() {
    if
#ifndef OLD_RULE                  /* to wait for a while first, as that rule did, excludes no run */
    :: has_restarted[_pid] -> is_broken = true; proposal = 0; ask_afresh()
#endif
    :: else -> is_broken = is_broken && !(known.in_doubt && has_sent_doubt)
    fi;
    has_restarted[_pid] = false; has_sent_doubt = false
}

#define is_epoch_used (epochs & venture & ~own)

inline learn() {
    if
    :: known.in_doubt && !saw_doubt -> answers = 0; vouchers = BIT(_pid)
    :: else
    fi;
    saw_doubt = known.in_doubt && known.map == own;
    proposal = (known.proposed == proposal && known.proposer == me && !known.in_doubt -> proposal : 0);
#ifndef WITHOUT_C11_WITHHOLD
    withholds = venture != 0 && known.map == venture && (is_broken || (withholds && known.in_doubt));
#endif
    if
    :: known.map != own && descends(own, known.map) || (descends(known.map, own) && known.proposed < used) ->
        proposal = 0;
        swap(own | known.map, MAX(known.proposed, used), 0, true)
    :: else ->
        if
        :: known.map != own && descends(known.map, own) && !withholds ->
            if
            :: known.map == venture && known.proposer == me ->
#ifndef EPOCHS_ONLY
                forbid(bad_two_sides_serve, is_epoch_used || !(descends(venture, line) || descends(line, venture)));
#endif
                forbid(bad_epoch_used_twice, is_epoch_used);
                witness(1, faults == FAULTS && was_broken);
                line = line | venture; epochs = epochs | (venture & ~own)
            :: else
            fi;
            own = known.map; venture = 0; proposal = 0; answers = 0; vouchers = BIT(_pid)
        :: else -> witness(2, withholds)
        fi
    fi;
    used = MAX(used, known.proposed)
}

#define is_current (phase == IDLE && known.map == own && known.proposed >= used)

active [SIDES] proctype side() {
    Value known, message;
    byte phase, used, highest_seal, proposal, venture, answers, vouchers = BIT(_pid);
    bool is_broken, was_broken, has_sent_doubt, saw_doubt, withholds;
end:
    do
    :: d_step { phase == IDLE -> copy(message, store); phase = ANSWERED; is_recording[_pid] = withholds }
    :: d_step { phase == SENT ->
            if
            :: same(store, known) -> copy(store, message)
            :: else -> copy(message, store)
            fi;
            phase = ANSWERED }
    :: d_step { phase == ANSWERED ->
            copy(known, message); set(message, FIRST, 0, 0, false); phase = IDLE;
            check(); was_broken = WITNESS == 1 && (was_broken || is_broken); learn();
            is_recording[_pid] = withholds && phase != IDLE }
    /* An answer is given, and may be taken much later. */
#define answer(other) d_step { other < SIDES && !IN(other, vouchers) && map_of[other % SIDES] == own \
            && !is_recording[other % SIDES] -> \
            answers = answers | BIT(other); highest_seal = MAX(highest_seal, sealed[other % SIDES]) }
    :: answer(0)
    :: answer(1)
    :: answer(2)
    :: d_step { answers != 0 && (is_broken || saw_doubt) ->
            vouchers = vouchers | answers; answers = 0; is_broken = is_broken && vouchers != ALL }
    :: d_step { is_current && !known.in_doubt && !is_broken && proposal == 0 && proposals < PROPOSALS -> propose(highest_seal) }
    :: d_step { is_current && saw_doubt && vouchers == ALL && proposals < PROPOSALS -> propose(leap) }
    :: d_step { is_current && proposal != 0 && !is_broken ->
#ifndef WITHOUT_C10_RECORDING
            is_recording[_pid] = true;
#endif
            sealed[_pid] = proposal; venture = own | BIT(proposal); swap(venture, proposal, me, false) }
    :: d_step { phase == IDLE && is_broken && (known.map == own || withholds) && known.proposed < PROPOSALS + 1 ->
            swap(known.map, MAX(known.proposed, used) + 1, known.proposer, true); is_recording[_pid] = withholds }
    od
}

active proctype surroundings() {
end:
    do
    :: d_step { faults < FAULTS -> copy(backup, store) }
    :: d_step { faults < FAULTS ->
            faults++; copy(store, backup);
            if
            :: faults == FAULTS -> set(backup, 0, 0, 0, false)
            :: else
            fi;
            has_restarted[0] = true; has_restarted[1] = true; has_restarted[SIDES - 1] = true }
    /* Its keys are deleted while it runs. */
    :: d_step { faults < FAULTS -> faults++; set(store, 0, 0, 0, false) }
    od
}

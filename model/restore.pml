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

/* A map is the set of its own epoch and those of its ancestors. The first is the empty set. */
#define descends(new, old) (((new) & (old)) == (old))

typedef Value { byte map, proposed, proposer; bool in_doubt };
#define same(a, b) (a.map == b.map && a.proposed == b.proposed && a.proposer == b.proposer && a.in_doubt == b.in_doubt)
#define set(to, m, p, who, doubt) to.map = m; to.proposed = p; to.proposer = who; to.in_doubt = doubt
#define copy(to, from) set(to, from.map, from.proposed, from.proposer, from.in_doubt)

byte bad_two_sides_serve, bad_epoch_used_twice;

Value store, backup;
byte faults, proposals;
byte latest;                      /* the last map that its coordinator has opened */
byte epochs;                      /* the set of those that have opened */

#define IDLE     0
#define SENT     1
#define ANSWERED 2
byte map_of[SIDES];
bool has_restarted[SIDES];        /* since that side's last check */

#define me (_pid + 1)
#define own map_of[_pid]

#define swap(m, p, who, doubt) set(message, m, p, who, doubt); phase = SENT; has_sent_doubt = doubt

inline propose() {
    proposals++; proposal = MAX(known.proposed, used) + 1;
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
    :: else ->
#ifdef WITHOUT_C11_REWRITE
        is_broken = is_broken && !known.in_doubt
#else
        is_broken = is_broken && !(known.in_doubt && has_sent_doubt)
#endif
    fi;
    has_restarted[_pid] = false; has_sent_doubt = false
}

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
#ifdef WITHOUT_C10
        swap(own | known.map, MAX(known.proposed, used), 0, false)
#else
        swap(own | known.map, MAX(known.proposed, used), 0, true)
#endif
    :: else ->
        if
        :: known.map != own && descends(known.map, own) && !withholds ->
            if
            :: known.map == venture ->
#ifndef EPOCHS_ONLY
                forbid(bad_two_sides_serve, !descends(venture, latest) && !descends(latest, venture));
#endif
                forbid(bad_epoch_used_twice, epochs & venture & ~own);
                witness(1, faults == FAULTS && was_broken);
                latest = latest | venture; epochs = epochs | venture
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
    byte phase, used, proposal, venture, answers, vouchers = BIT(_pid);
    bool is_broken, was_broken, has_sent_doubt, saw_doubt, withholds;
end:
    do
    :: d_step { phase == IDLE -> copy(message, store); phase = ANSWERED }
    :: d_step { phase == SENT ->
            if
            :: same(store, known) -> copy(store, message)
            :: else -> copy(message, store)
            fi;
            phase = ANSWERED }
    :: d_step { phase == ANSWERED ->
            copy(known, message); set(message, 0, 0, 0, false); phase = IDLE;
            check(); was_broken = WITNESS == 1 && (was_broken || is_broken); learn() }
    /* An answer is given, and may be taken much later. */
#define answer(other) d_step { other < SIDES && !IN(other, vouchers) && map_of[other % SIDES] == own -> answers = answers | BIT(other) }
    :: answer(0)
    :: answer(1)
    :: answer(2)
    :: d_step { answers != 0 && (is_broken || saw_doubt) ->
            vouchers = vouchers | answers; answers = 0; is_broken = is_broken && vouchers != ALL }
    :: d_step { is_current && !known.in_doubt && !is_broken && proposal == 0 && proposals < PROPOSALS -> propose() }
    :: d_step { is_current && saw_doubt && vouchers == ALL && proposals < PROPOSALS -> propose() }
    :: d_step { is_current && proposal != 0 && !is_broken ->
            venture = own | BIT(proposal); swap(venture, proposal, me, false) }
    :: d_step { phase == IDLE && is_broken && (known.map == own || withholds) && known.proposed < PROPOSALS + 1 ->
            swap(known.map, MAX(known.proposed, used) + 1, known.proposer, true) }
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
    /* Its keys are deleted while it runs. The oldest map that any node could then put back is the first. */
    :: d_step { faults < FAULTS -> faults++; set(store, 0, 0, 0, true) }
    od
}

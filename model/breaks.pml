/* C11: what one coordinator may conclude from its checks of the configuration store.

   As in vouching.pml, a swap is one step, and any three members share a shard. The coordinator is member 0. It makes its
   first check at any time, and a check may raise a false alarm, which a later one withdraws. The other members record maps
   only before the store goes back. A map that leaves out members with every shard is a *venture*. */

#include "common.h"

#ifndef N
#define N 4
#endif
#ifndef MAPS
#define MAPS 2
#endif
#define NEEDED (N - 2)
#define count(s) (IN(0, s) + IN(1, s) + IN(2, s) + IN(3, s) + IN(4, s))
#define descends(new, old) IN(old, ancestors[new])
/* Once the last map has been recorded, nothing matters but who opens what. */
#define may_fork (latest < MAPS)

mtype = { unchecked, unwatched, broken, sure, lacking, given, suspended, restored };

byte bad_two_sides_serve, bad_member_needs_store;

byte ancestors[MAPS + 1] = 1, members[MAPS + 1] = BIT(N) - 1, holders[MAPS + 1];
byte latest, stored, served;
bool in_doubt, has_gone_back;
byte own[N], sealed[N], renounced[N];

/* What the coordinator's host knows, and what the coordinator does. */
bool is_unreported, is_appealed, had_alarm, has_insisted;
mtype gap = unchecked, trust = lacking;
byte vouchers;

inline check() {
    if
    :: gap == unchecked -> gap = unwatched; trust = lacking; vouchers = 0
    :: gap != unchecked && (is_unreported || !had_alarm) ->
        had_alarm = had_alarm || !is_unreported;
        is_appealed = !is_unreported;
        gap = broken; vouchers = 0; has_insisted = true;
#ifdef WITHOUT_C11_TRUST
        trust = suspended
#else
        trust = (trust == given || trust == restored -> suspended : lacking)
#endif
    :: gap != unchecked && !is_unreported && is_appealed ->
        is_appealed = false;
        if
        :: trust == suspended -> gap = sure; trust = restored
        :: else
        fi
    :: gap != unchecked && !is_unreported
    fi;
    is_unreported = false
}

inline record(set) {
    latest++;
    ancestors[latest] = ancestors[stored] | BIT(latest); members[latest] = set;
    for (k : 0 .. N - 1) { sealed[k] = (IN(k, set) -> latest : sealed[k]) };
    stored = latest;
    if
    :: !may_fork ->
        gap = unchecked; trust = lacking; vouchers = 0; is_unreported = false; is_appealed = false; had_alarm = false;
        for (k : 0 .. N - 1) { sealed[k] = 0 }
    :: else
    fi
}

inline open(member, map) {
    if
    :: map > own[member] && descends(map, own[member]) && (map == stored || map > renounced[member]) ->
        holders[own[member]] = holders[own[member]] & ~BIT(member);
        own[member] = map;
        holders[map] = holders[map] | BIT(member);
        vouchers = (member == 0 -> 0 : vouchers);
        if
        :: IN(member, members[map]) && (holders[map] & members[map]) == members[map] ->
            forbid(bad_two_sides_serve, !descends(map, served) && !descends(served, map));
            served = (descends(map, served) -> map : served)
        :: else
        fi
    :: else
    fi
}

/* Only an answer to a probe that asks to vouch has a sealed member renounce. */
inline answer(member) {
    if
    :: own[member] == own[0] && (gap == broken || in_doubt) ->
        renounced[member] = sealed[member]; vouchers = vouchers | BIT(member)
    :: own[member] == own[0] && gap == unwatched && !in_doubt ->
#if defined(OLD_RULE)
        renounced[member] = sealed[member]; vouchers = vouchers | BIT(member)
#elif defined(WITHOUT_C11_UNSEALED)
        vouchers = vouchers | BIT(member)
#else
        vouchers = (sealed[member] <= own[member] -> vouchers | BIT(member) : vouchers)
#endif
    :: else
    fi;
    forbid(bad_member_needs_store, renounced[member] > own[member] && !has_insisted);
    if
    :: count(vouchers) > 2 ->
        witness(1, gap == unwatched && latest > 0);
        gap = (gap == unchecked -> gap : sure); in_doubt = in_doubt && stored != own[0]; vouchers = 0
    :: else
    fi
}

#define may_follow(set) (!in_doubt && may_fork && count(set) >= NEEDED && (set & holders[stored]) == set)

active proctype cluster() {
    byte a, b, k;
#define forget a = 0; b = 0; k = 0
    holders[0] = members[0];
end:
    do
    :: atomic { may_fork -> check() }
    :: atomic { may_fork && gap == sure && !in_doubt && stored == own[0] -> trust = given }
    :: atomic { select (a : 1 .. BIT(N) - 1);
        if
        :: may_follow(a) && !IN(0, a) && !has_gone_back -> record(a)
        :: may_follow(a) && IN(0, a) && N - count(a) < NEEDED && gap != broken -> record(a)
        :: may_follow(a) && IN(0, a) && N - count(a) >= NEEDED ->
            check();
            if
            :: gap == sure -> record(a)
            :: gap == unwatched -> gap = broken; vouchers = 0; has_insisted = true
            :: else
            fi
        :: else
        fi;
        forget }
    :: atomic { latest > 0 -> select (a : 0 .. N - 1); select (b : 1 .. latest); open(a, b); forget }
    :: atomic { may_fork -> select (a : 0 .. N - 1); answer(a); forget }
    /* The coordinator cannot wait for the answers, or a member finds the store behind its own map. */
    :: atomic { may_fork && gap == broken && stored == own[0] -> in_doubt = true; gap = sure; vouchers = 0 }
    :: atomic { select (a : 0 .. N - 1);
        if
        :: own[a] > stored && descends(own[a], stored) -> stored = own[a]; in_doubt = true; vouchers = 0
        :: else
        fi;
        forget }
    :: atomic { may_fork && in_doubt && stored == own[0] -> check();
        if
        :: trust == restored && gap == sure -> in_doubt = false; witness(2, true)
        :: else
        fi }
    :: atomic { may_fork && !has_gone_back ->
        select (stored : 0 .. latest); in_doubt = false; has_gone_back = true; is_unreported = true;
        has_insisted = true }
    od
}

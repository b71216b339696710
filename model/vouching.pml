/* C10: whose answers show that no later map has served, after the configuration store has gone back.

   restore.pml takes a swap apart, and has one process for each side. Here a swap is one step, and each member is sealed,
   opens maps, answers, crashes and is succeeded by itself. Shards are spread evenly, so that any three members share
   one. A map's active members are a run of the list, and its witnesses are the three in the middle of that run.

   With WAITING, a map may open though some shards have no replica in it. The code has no such maps. */

#include "common.h"

#ifndef N
#define N 4
#endif
#ifndef MAPS
#define MAPS 3
#endif
#ifndef CRASHES
#define CRASHES 1
#endif

/* So many members have every shard (C4). More than so many must vouch. */
#if defined(WAITING) && defined(MAJORITY)
#define NEEDED (N / 2 + 1)
#define TOO_FEW MAX(2, N - NEEDED)
#elif defined(WAITING)
#define NEEDED 3
#define TOO_FEW 2
#else
#define NEEDED (N - 2)
#define TOO_FEW 2
#endif

#define count(s) (IN(0, s) + IN(1, s) + IN(2, s) + IN(3, s) + IN(4, s) + IN(5, s) + IN(6, s))
#define descends(new, old) IN(old, ancestors[new])

byte bad_two_sides_serve;

/* Maps go by their epochs. */
byte ancestors[MAPS + 1] = 1, members[MAPS + 1] = BIT(N) - 1;
byte witnesses[MAPS + 1] = 7 << (N - 3) / 2;
byte holders[MAPS + 1];           /* the members whose latest map it is */
byte latest, stored, served;
bool in_doubt, has_gone_back;

byte own[N], sealed[N];
byte crashed, vouchers;
byte renounced[N];                /* the epoch for which it was sealed when it last vouched */

inline record(low, high) {
    set = BIT(high + 1) - BIT(low);
    if
    :: count(set) >= NEEDED && (set & holders[stored] & ~crashed) == set && (set & witnesses[stored]) ->
        latest++;
        ancestors[latest] = ancestors[stored] | BIT(latest); members[latest] = set;
        witnesses[latest] = (high - low < 3 -> set : 7 << (low + high - 2) / 2);
        for (k : low .. high) { sealed[k] = latest };
        stored = latest
    :: else
    fi
}

/* A map serves once all its active members have opened it. */
inline open(member, map) {
    if
    :: map > own[member] && map <= latest && descends(map, own[member]) && !IN(member, crashed) &&
            (map == stored || map > renounced[member]) ->
        holders[own[member]] = holders[own[member]] & ~BIT(member);
        own[member] = map;
        holders[map] = holders[map] | BIT(member);
        if
        :: IN(member, members[map]) && (holders[map] & members[map]) == members[map] ->
            forbid(bad_two_sides_serve, !descends(map, served) && !descends(served, map));
            witness(1, has_gone_back && map == latest && !descends(map, map - 1));
            served = (descends(map, served) -> map : served)
        :: else
        fi
    :: else
    fi
}

inline vouch(member) {
    if
    :: !IN(member, crashed) && own[member] == stored ->
#ifndef WITHOUT_C10_RENOUNCE
        renounced[member] = sealed[member];
#endif
        vouchers = vouchers | BIT(member)
    :: IN(member, crashed) ->
        /* Without its rules, a successor may have no note of the member's last map, or that of any earlier one. */
        if
#ifndef WITHOUT_C10_LAST_WORD
        :: own[member] > stored
#endif
        :: else -> vouchers = vouchers | BIT(member); witness(2, count(vouchers) > TOO_FEW)
        fi
    :: else
    fi;
    if
    :: count(vouchers) > TOO_FEW || (count(witnesses[stored]) == 3 && (vouchers & witnesses[stored]) == witnesses[stored]) ->
        in_doubt = false; vouchers = 0
    :: else
    fi
}

active proctype cluster() {
    byte a, b, k, set;
#define forget a = 0; b = 0; k = 0; set = 0
    holders[0] = members[0];
end:
    do
    :: atomic { !in_doubt && latest < MAPS -> select (a : 0 .. N - 1); select (b : a .. N - 1); record(a, b); forget }
    :: atomic { latest > 0 -> select (a : 0 .. N - 1); select (b : 1 .. latest); open(a, b); forget }
    :: atomic { in_doubt -> select (a : 0 .. N - 1); vouch(a); forget }
    :: atomic { count(crashed) < CRASHES -> select (a : 0 .. N - 1); crashed = crashed | BIT(a); forget }
    :: atomic { !has_gone_back -> select (stored : 0 .. latest); in_doubt = true; has_gone_back = true }
    od
}

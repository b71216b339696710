/* A worker's updates in its steward's hands: S1, S2 and S4.

   The worker entrusts two updates, each to the session that it last saw on
   offer. The steward puts each in a batch, or forwards it to the combiner, or
   hands it back. The sequencer may evict the steward at any moment. The steward
   may die, or stand still for any time, and the pipe to the worker may be full.
   The worker may recall a session whenever it likes. What it finds void it
   carries out itself, in one step.

   Each update must happen exactly once, and no outcome may be unknown. The worker must finish, even if the
   steward never takes another step. Time is left out, and so is S3.
   A ruling on a guarded update is kept until it is taken, as the combiner's outcome is here. */

#include "common.h"

#define UPDATES 2
#ifndef SESSIONS
#define SESSIONS 2
#endif
#ifndef ROOM
#define ROOM 2                  /* messages in the pipe to the worker */
#endif

byte bad_not_exactly_once, bad_unknown;

/* ---- The cluster ---- */

byte live;                      /* the steward's session that stands, or 0 */
byte ready, told_taken;         /* its ready line: the last batch, and a bit for each outcome that it has taken */
byte last_batch[SESSIONS + 1];  /* of each session, in a cut */
byte kept[SESSIONS + 1];        /* a bit for each update that the combiner has decided, until that is taken */
bit is_forgotten[SESSIONS + 1];
byte in_batch[UPDATES];         /* of the live session: the batch that has the update, or 0 */
bit is_forwarded[UPDATES];
byte with_combiner;             /* a bit for each */
byte happened[UPDATES];

inline happen(h) { happened[h]++; forbid(bad_not_exactly_once, happened[h] > 1) }

inline evict() {
  live = 0; ready = 0; told_taken = 0; with_combiner = 0;
  in_batch[0] = 0; in_batch[1] = 0; is_forwarded[0] = 0; is_forwarded[1] = 0
}

inline take_from_batch(t) {
  if
  :: in_batch[t] == last_batch[live] && is_forwarded[t] -> with_combiner = with_combiner | 1 << t
  :: in_batch[t] == last_batch[live] && !is_forwarded[t] -> happen(t)
  :: else
  fi
}

inline combine(c) { with_combiner = with_combiner & ~(1 << c); kept[live] = kept[live] | 1 << c; happen(c) }

active proctype sequencer() {
end:
  do
  :: d_step { live && ready > last_batch[live] -> last_batch[live]++; take_from_batch(0); take_from_batch(1) }
  :: d_step { with_combiner & 1 -> combine(0) }
  :: d_step { with_combiner & 2 -> combine(1) }
  :: d_step { live && (kept[live] & told_taken) -> kept[live] = kept[live] & ~told_taken }
  :: d_step { live -> evict() }
  od
}

/* ---- The pipe ---- */

mtype = { IN_BATCH, FORWARDED, COMMITTED, HANDED_BACK };
chan to_steward = [UPDATES] of { byte, byte };        /* update, session */
chan to_worker = [ROOM] of { mtype, byte, byte };     /* kind, update, batch */
chan mail = [8] of { mtype, byte, byte };             /* not yet written, and so lost if the steward stops */
byte on_offer;                  /* the worker may have seen any earlier value */
bit has_died;

/* ---- The steward ---- */

#define NONE 0
#define WAITING 1
#define POSTED 2
byte state[UPDATES], batch_of[UPDATES];
bit forwards[UPDATES];

inline report(r, what) { state[r] = NONE; mail ! what, r, 0 }

inline settle(s) {
  if
  :: state[s] == POSTED && (forwards[s] -> IN(s, kept[session]) : batch_of[s] <= last_batch[session]) -> report(s, COMMITTED)
#ifdef WITHOUT_S1_CARRIED
  :: else -> state[s] = (state[s] == NONE -> NONE : WAITING)
#else
  :: else -> if :: state[s] != NONE -> report(s, HANDED_BACK) :: else fi
#endif
  fi
}

#define STEPS(u) \
  :: d_step { state[u] == WAITING -> report(u, HANDED_BACK) } \
  :: atomic { has_session && state[u] == WAITING -> \
       posted++; state[u] = POSTED; batch_of[u] = posted; \
       if :: forwards[u] = 0; mail ! IN_BATCH, u, posted :: forwards[u] = 1; mail ! FORWARDED, u, 0 fi; \
       if :: live == session -> in_batch[u] = posted; is_forwarded[u] = forwards[u] :: else fi } \
  :: d_step { has_session && state[u] == POSTED && !forwards[u] && batch_of[u] <= last_batch[session] -> report(u, COMMITTED) } \
  :: d_step { has_session && state[u] == POSTED && forwards[u] && live == session && (IN(u, kept[session])) -> \
       taken = taken | 1 << u; report(u, COMMITTED) }

#ifdef WITHOUT_S2_NOTICES
#define MAY_BE_READY true
#else
#define MAY_BE_READY (len(mail) == 0)
#endif
#ifdef WITHOUT_S2_OUTCOMES
#define MAY_TELL_TAKEN true
#else
#define MAY_TELL_TAKEN (len(mail) == 0)
#endif

#ifdef WITHOUT_S2_FORGETTING
#define MAY_FORGET true
#else
#define MAY_FORGET (len(mail) == 0)
#endif

active proctype steward() {
  byte session, posted, taken, u, value;
  bit has_session;
  mtype kind;
end:
  do
  :: atomic { !has_session && session < SESSIONS ->
       evict(); settle(0); settle(1);
       session++; live = session; on_offer = session; has_session = 1; posted = 0; taken = 0 }
  :: has_session = 0
  :: atomic { to_steward ? u, value ->
#ifdef WITHOUT_S1_BOUND
       value = session;
#endif
       if :: has_session && value == session -> state[u] = WAITING :: else -> report(u, HANDED_BACK) fi;
       u = 0; value = 0 }
  STEPS(0)
  STEPS(1)
  :: atomic { len(mail) > 0 && len(to_worker) < ROOM -> mail ? kind, u, value; to_worker ! kind, u, value; kind = 0; u = 0; value = 0 }
  /* A ready line, whose key is checked when it lands. */
  :: d_step { has_session && live == session && MAY_BE_READY && ready < posted -> ready = posted }
  :: d_step { has_session && live == session && MAY_TELL_TAKEN && told_taken != taken -> told_taken = taken }
  :: d_step { has_session && live == session && MAY_FORGET && session > 1 -> is_forgotten[session - 1] = 1 }
  :: has_died = 1; break
  od
}

/* ---- The worker ---- */

byte entrusted_to[UPDATES], way[UPDATES];       /* a way is a batch, or COMBINER */
bit is_over[UPDATES];
#define COMBINER 9

inline finish(f, is_committed) {
  if
  :: !is_over[f] ->
     is_over[f] = 1;
     if :: !is_committed -> happen(f) :: else fi;
     forbid(bad_not_exactly_once, happened[f] != 1)
  :: else
  fi
}

inline read_one() {
  to_worker ? kind, u, value;
  if
  :: kind == IN_BATCH -> way[u] = value
  :: kind == FORWARDED -> way[u] = COMBINER
  :: else -> value = (kind == COMMITTED); finish(u, value)
  fi;
  kind = 0; u = 0; value = 0
}

inline conclude(v) {
  if
  :: entrusted_to[v] == recalled ->
     forbid(bad_unknown, was_forgotten && way[v] && !is_over[v]);
     value = (way[v] == COMBINER -> IN(v, outcomes) : way[v] != 0 && way[v] <= last); finish(v, value); value = 0
  :: else
  fi
}

#define OPEN(v) (entrusted_to[v] && !is_over[v])

active proctype worker() {
  bit was_forgotten;
  byte next, recalled, last, outcomes, u, value;
  mtype kind;
  do
  :: atomic { next < UPDATES && on_offer ->
       if :: value = on_offer :: on_offer > 1 -> value = on_offer - 1 fi;
       entrusted_to[next] = value; to_steward ! next, value; next++; value = 0 }
  :: atomic { next < UPDATES -> finish(next, false); next++ }
  :: atomic { len(to_worker) > 0 -> read_one() }
  /* The pipe has closed, and has been read to its end. */
  :: atomic { has_died && len(to_worker) == 0 && OPEN(0) && !way[0] -> finish(0, false) }
  :: atomic { has_died && len(to_worker) == 0 && OPEN(1) && !way[1] -> finish(1, false) }
  :: atomic { OPEN(0) || OPEN(1) ->
       recalled = (OPEN(0) -> entrusted_to[0] : entrusted_to[1]);
#ifndef WITHOUT_S4_EVICTION
       if :: live == recalled -> evict() :: else fi;
#endif
       last = last_batch[recalled]; outcomes = kept[recalled]; was_forgotten = is_forgotten[recalled] };
     atomic {
#ifndef WITHOUT_S4_READING
       do :: len(to_worker) > 0 -> read_one() :: else -> break od;
#endif
       witness(1, OPEN(0) && OPEN(1) && way[0] == 1 && way[1] == 2 && last == 1);
       conclude(0); conclude(1); recalled = 0; last = 0; outcomes = 0; was_forgotten = 0 }
  :: next == UPDATES && is_over[0] && is_over[1] -> break
  od
}

# A client that missed several members had the first of them set aside

A developer saw it in the story rig, which has no bridges. The audit's `open-no-connections` then showed it on real processes, where a client on a machine that can open no connection has no bridge either.

**How it showed.** In the rig, a client beside a member missed two others. In 15 arrangements of 15, one or both of those healthy members were set aside, with up to nine maps in 10 s.
In the audit, healthy members were set aside six times in two faults. Nothing was lost or wrong.

**Cause.** A client asks the members in turn, so it misses one up to half a second before the next. Its first complaint named that one alone, which looks like a single link that is down, and the accused end gave way.

**Fix.** A client complains only when each active member is either missed, or has answered a request that was sent since the first fell silent (`client/silences.rs`).
So its first complaint names them all, and its own machine's node is the one to step aside.

**Test.** The story `a_client_beside_a_member_names_both_of_the_two_that_it_misses_at_once` in `complaints.rs`.

**What stayed.** That scenario still mostly failed. Once the faulty node had come back, its machine again named one member alone, which was [bug 100](bug-100-complaints-after-a-return.md).

**Cost.** A complaint may come up to one round later, which is half a second, if a second member is silent. A client that misses two members and finds no bridge now waits, as the design says. Before, it was served at the cost of those two.

# Bug 347: sealed members never opened a map that the store held in doubt

The simulator's seed 9000000004 showed it, once the fix of bug 332 had moved its schedule. The store went back, a new map was recorded and
put in doubt, and two of its members never opened it. So they could not vouch for it, and everything waited for an operator.

**Cause.** A sealed member that is asked to vouch renounces the map for which it was sealed, and does not believe a response of the store
that it had asked for before that (C10). Every probe asked it to, as long as the store held any map in doubt. That included its own probes,
which leave in the same tick as its reads of the store. So no response was ever new enough. With a store that takes longer than a round of
probes, any monitor's probes do the same.

**A fix that would be wrong.** To renounce only once for each seal ends it too. But the store may go back again between a later response
and a later answer, and the member would then open a map that it has just denied.

**Fix.** An answer counts only for the map that both nodes have. So a node asks the others to vouch only if the map in doubt is its own, or
after a break of the store. And a member renounces nothing for a node that has a later map. `model/vouching.pml` already renounced only with
an answer that counts.

**Tests.** That seed is among the fixed ones of `a_configuration_store_that_goes_back_breaks_no_promise`. Its script is not kept apart, since
one of its steps waits in vain. The story is `a_sealed_member_opens_the_map_that_a_slow_store_holds_in_doubt_and_so_ends_the_doubt`.

**Another seed.** Seed 9083320068 ended as stuck for good, before these fixes too. Five nodes of seven have crashed, and the store has gone back nine
times. The fault was the simulator's. Its operator took the epoch and the dead members from a map that the store had forgotten before it served, so the
coordinator rightly refused the order. It now reads what the store holds, as the command does, and the seed passes.

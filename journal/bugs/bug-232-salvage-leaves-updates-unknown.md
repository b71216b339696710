# Bug 232: after a salvage without the witnesses, clients never learnt what became of their updates

**Who found it.** A model that tested 1839ed06.

**How it showed.** Four nodes of five crashed, the witnesses among them. After the salvage, the updates in flight ended as `Unknown`, and `outcome` never answered.

**Cause.** The survivor might have missed cuts that had closed, so the salvage forgot every writer's session.

**Fix.** Since the fix of [bug 191](bug-191-salvage-gives-up-a-survivors-records.md), an active survivor has every cut that has closed. The sessions are kept,
and each writer is told which of its batches happened. It has no cost of its own.

**Test.** In the story `a_salvage_keeps_every_record_of_a_survivor_that_lagged`, the update in flight must commit, and once.

**What is left.** If only members that trail survive, and cuts were made without them, nobody can know. Every record is then lost, and the update stays unknown.

# Bug 49: when a map of two machines loses both, the members that trail serve nothing

Found by the review of 25be620. **It is open, and no code has been tried.** This entry records the two designs that were weighed.

**How it shows.** One node of three is silent for 1 s, and the two others then crash. The first wakes with every update and serves nothing, until those are restarted or an operator salvages. Nothing is lost.

**Cause.** A new map must seal a witness of the old one, or know that all of them have ended (C3). Two dead machines look the same as two that are cut off and still serve reads.

| Design | What it gives | What it costs |
|---|---|---|
| A map with no cuts may follow another without a seal. It carries the unsealed witnesses, and makes no cut until one is sealed, or all have ended or been given up. | Reads. Both maps serve the same state, so none is stale. | Updates still need the operator. `makes_cuts` and salvage change. |
| Under a map with no cuts, the sequencer reads the configuration store before it vouches for a read or answers a command. Any map may then follow without a seal. | Reads and updates, with no clock. | With two machines left, every read waits for etcd. Without etcd there would be no read, export or checkpoint, just when a checkpoint matters most. |

Both need a rule against taking turns, since a member that is merely cut off reaches the store too. One would do: the side that cannot seal proposes and waits 1 s, and a witness that is alive overtakes the proposal in the store.

**Tests.** They are in `checks/known`, and are expected to fail.

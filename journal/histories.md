# Histories, old disks, and salvages that know nothing

## The problem

Six of the known wrong answers began with an operator's word, or with a store that had gone back. Each had been narrowed by a guess, and none ended:

| Wrong answer | The guess that stood in its way |
|---|---|
| Two machines that boot from old images serve old records. | A member of etcd has run on, so the others have only lost power. |
| A salvage from trailing members lists too few records as lost, and the nodes that it gives up serve on. | Cuts, tables and writers leap by more than months of work, and a made-up table stands for the unknown ones. |
| A handle, a snapshot or a checkpoint of an abandoned history passes for one of the kept. | Table ids leap by 16,384 for each 1,024 epochs. |
| Displaced nodes take no checkpoints, or hide behind dead ones. | The name leads to the right nodes, and there is one rival at most. |

## Old disks

The third machine sees the same bytes whether the other two have lost power or have gone back. It can serve in both cases or in neither. A review advised assuming that disks do not go back, as etcd does. We took the refusal,
since an old disk may cost time but never a right answer. `Successors` and the two kinds of break went with it. The price is one `repair --confirm-ended` after two machines of three have lost power with their members of etcd.

## A salvage that cannot know the last cut

It gave up every record anyway, so all that it saved over a restore was the list of tables, which could be wrong. Now the command writes its files and fails. The coordinator refuses too, and `View::choose` never
picks such a set, in case the last active member goes while the proposal runs. `after_unknown_cuts`, the table of unknown tables, and the simulator's excuse for updates that stay unknown have gone.

## A history

It is 64 bits: a number of 20 and a random part of 44. The number orders descriptions, and will order a redo log's receipts. The random part tells apart two repairs that followed the same history unknown to each other.
The repair writes it to the store, and the next map takes it from there. A map cannot be changed in place, since its digest is what its successors descend from.

**Where handles carry it.**

| Option | Why not |
|---|---|
| In `Place`, so that the engine checks every record | `Place` has 16 bytes with 18 bits to spare, and is copied throughout the engine. It would have 24. |
| A random base for table ids, as a new cluster has | Ids must rise, for `Pin::Before` and `Loss::until`. That is the leap again. |
| In the handles, checked where they enter a client (chosen) | |

**Whether a client outlives a repair.** The first plan let it go on, and refused only old handles. But a load, an export or a transaction is checked once and has many steps, and the engine sends an update again after a change of map.
Each would have needed the check again. A client that keeps to one history needs it once. It is bound only when it has connected, so a command that waits for the cluster across a repair still succeeds, and `farline repair` waits up to 5 s for the new map.
The simulator's workers are not bound, so the sweeps cover the change of history in the nodes, and only the stories cover a client that is left behind.

**A hole that the client alone left.** `drop` goes to the sequencer with a table's id before its client has heard of any repair. So a node compares the history of the description that the client holds.

**A wrong first try.** A cluster that was bootstrapped anew began in the first history again. Descriptions are ordered by history first, so its nodes would have told a client of the old cluster that there was no news. It now stays in the store's last.

**Checkpoints.** A name already had a 64-bit number, with 24 bits that change at each restore. The history's random part is folded into those, and the first history leaves them alone. So no format has changed, and old checkpoints keep their ancestry.
Two histories' numbers meet once in 16 million repairs, and a checkpoint of the abandoned one could then be removed as before.

**When `--keep` begins one.** Only if a loser is of the same cluster, and not in an earlier history already. Otherwise the second `--keep`, which clears the warning, would break every worker again.

**What stays.** The epochs leap, since no epoch may have two maps, and so do the writers' incarnations, for a doubt that ends with no operator.

## Displaced nodes

The store has a list, in which a map replaces only those that it descends from. The cluster's number alone would not do as a key, since two rival maps of one cluster share it. For the same reason a scheduled checkpoint looks for its own node among the active members
of the map that it has reached, which implies the number. It then fails and says so. To take the checkpoint all the same, a client would have to connect past the store, and keep its record of the last checkpoint out of the other cluster's value. That was not built.

## What a tester found

A tester (a model) cut the power of each pair of three machines under load, and lost nothing after the repair. It found two flaws, both fixed since. `farline start` on such a machine printed nothing until
the repair had been made, though `farline status` named it. And after a repair, `status` said that the last checkpoint "has not been restored", though the cluster's records were newer.

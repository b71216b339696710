# Bug 307: a sealed member vouched for the old map, and the forgotten map served all the same

## Who found it, and how it showed

A developer (a model) found it while drafting `model/vouching.pml`. Two stories then gave a read that missed an acknowledged update. It was not shown on real processes.

Of four machines, A and B are cut off. C is sealed for a map of D and new nodes, which etcd records, but C does not hear of it. etcd is restored, and C reaches A and B. It still has the old map, so the three take that for the last.

1. C is cut off again before A's seal reaches it, hears of the forgotten map from D, and opens it. Both sides serve.
2. The forgotten map's witnesses are D and two new nodes. They serve reads of D's records without C, while A, B and C take updates.

## The cause

`may_be_outdated` counted a sealed member if fewer than three others were missing. It reasoned that the later map could have no cuts without that member, and no three witnesses.
But the member's answer was only true of the past, and new nodes can be witnesses too. `restore.pml` has one process for each side, so it has no member that is sealed by another.

## The fix

1. A probe says whether its answer may count as vouching. A sealed member that answers one opens the map of that seal only if the store shows it, in reply to a later request.
2. If a map has a witness that is a new member, its seals grant no lease (C12). Its reads wait until every active member has answered a probe under it.

## What it costs

After a map with a new witness, reads wait for a round of probes, which go out every 50 ms. A member that is sealed just after a restart of etcd may have to read the store once more. `Probe` has one more field.

## The tests

`a_sealed_member_that_has_vouched_does_not_open_the_map_that_the_store_has_forgotten` and `nor_do_new_witnesses_serve_reads_under_that_map` each failed before their part of the fix.
`vouching.pml` finds the first with `WITHOUT_C10_RENOUNCE`. It has no new nodes, and so cannot find the second.

## Failed tries

Never to count a sealed member is simplest. But two crashes among five, in the middle of a change of map and of a restart of etcd, would then need an operator. It was not built.

# A client's `status` showed an old map, on the word of nodes that were left behind

A tester found it, beside [bug 108](../README.md#bugs).

**How it showed.** While a client was idle, most of the nodes that it knew were cut off from the rest, and the cluster moved to other machines. Its `status()` then returned the old map at once. The command `farline status` starts from the configuration store, and was right.

**Cause.** One node's word that it knew of nothing newer was enough.

**Fix.** If any active member of that map does not answer, `status` takes the map from the store, as it already did while no node serves.
A tester then found that the first call could still be wrong, if the nodes told it of a newer map whose members it had yet to ask. So it now chooses the map again after it has asked those. That case has no test in the suite.

**Test.** `a_map_is_not_taken_for_current_on_the_word_of_only_some_of_its_active_members` in `crates/admin/src/status.rs`.

**Cost.** Each status reads the store once more while an active member is silent, and waits for that if etcd is down too.

## A member that had gone on, and then did not serve

Another tester found a third form. Two members of three were cut off, the third moved on with new machines, and then it was cut off too. An idle client's `status()` showed the first map, call after call, with no short shard.
The third member had refused to describe the cluster, but its report of its own figures counted as agreement. Now a member that is asked must vouch for the map, or else the store is read.
The test is `nor_if_one_of_them_is_there_but_does_not_serve`. It costs a read of the store while the map changes.

A client that knows no map yet asks only eight nodes to describe it. It has just taken its addresses from the store, if that was within reach.

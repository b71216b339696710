# Bug 158: without the secret, one write to etcd erased all records

A model that tested 1839ed06 found it.

**How it showed.** etcd ran as the manual showed, and asked for nothing. A machine without the secret wrote that the cluster had been given up, and every node dropped its records.

**Cause.** Nothing in the stored value proved the secret.

**Fix.** In an etcd of the user's own, the value ends in a keyed hash (`config/src/seal.rs`). Nodes and the commands that change the value read it with `read_proven`. Clients do not, since they take only addresses from it, and the nodes there prove the secret.
The manual's etcd and the systemd settings now use certificates. Those commands were run once, with five members on one machine.

| A value without the seal | What becomes of it, and why |
| --- | --- |
| It has a map. | It is an error. To take it for empty would let a node with the wrong secret write over a running cluster's map. |
| It has a stop's vacancy. | A process that has seen no map keeps the vacancy alone, since 1839ed06 left it so, and so does a change of the secret. Its epoch must be below 2^24. |
| Any other without a map | It counts as empty, which a stranger could bring about anyway. |

**A try that failed on paper.** A process could believe any value until it has first seen a seal. But a node that restarts would then enter itself in the forgery, and seal it for all the others.

**A try that failed a tester.** At first the stop was believed only until a node had entered itself. A model then started one node with the former secret, and the others wrote over all that the stop had left.

**A wrong guess.** The limit on an unproven epoch was first 2^31, which was taken for half of all. But the protocol allows no more than that, and the same model stopped a cluster for good with a vacancy just below it.

**Tests.** `no_node_gives_up_its_records_at_the_word_of_somebody_without_the_secret` and `the_stop_of_a_release_without_seals_still_opens` in `cli/tests/failover/forgetful_store.rs`. The latter has a value that 1839ed06 wrote.

**Cost.** 74 bytes and one hash for each value. `farline repair` now needs the secret.

**What is left.** Whoever can write to etcd can still delete the value, put an earlier one back, or forge a vacancy. Only certificates prevent that.
A member that a stop has missed can write its old map over the list of founders who have a new secret. That became [bug 266](bug-266-late-member-locks-a-new-secret-out.md).

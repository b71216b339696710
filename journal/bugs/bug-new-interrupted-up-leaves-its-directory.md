# An interrupted `up` left its directory behind

**How it showed.** `an_interrupted_up_leaves_nothing` failed once on a quiet machine, and then passed seven times.
A loop that interrupted `farline up` at a random moment of its first 5 ms, ten at a time on seven cores, left the directory in 11 of 4,414 runs.
Each time only `up` itself had been killed, and not its process group. Each time the directory held the mark and a new `register`, and nothing else.

**Cause.** A node's entry in the list of processes was created empty and then filled in. The reaper stops only a node whose entry proves that it belongs to this list,
so it passed over an empty entry, and deleted it. An `up` that was killed between the two steps left such an entry. The node then filled it in just before it was deleted, took itself for enrolled,
and founded the cluster while the reaper was removing the files.

[An earlier fix](bug-new-up-ends-an-older-builds-cluster.md) had met the empty entry, and had excused it with a special case, which is what let the node go.

**Fix.** An entry is written under a draft's name, and gets its own only when it is whole. So a node is either on the list with a proof, and is stopped, or it cannot get on the list, and ends before it writes anything.
The special case is gone. The same loop then left nothing in 5,260 runs.

**Not chosen.** The node could look again whether its entry is still there after filling it in. But the reaper may have judged it before, and delete it afterwards.

**Test.** `a_nodes_entry_is_whole_from_the_moment_that_it_can_be_seen`, in `crates/cli/tests/local.rs`.

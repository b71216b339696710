# Bug 142: a stop that was cut off reported success while the cluster went on

A model that tested 1839ed06 found it.

**How it showed.** With one node of three down, the stop's machine was cut off in its last second. It said "stopped 2 nodes". Both ran on, and acknowledged updates once the third had come back.

**Cause.** With two machines no cut can record the stop, so the nodes end only when they are told. Silence passed for their end, and a map that could not be cleared was no error.

**Fix.** Without cuts, a stop has succeeded only if it has cleared the very map that it saved under. No map can follow that one then, so no update can be acknowledged. Otherwise it has status 4, and names the nodes.

**Test.** `a_stop_of_two_machines_does_not_take_their_silence_for_their_end` in `crates/cli/tests/checkpoints/stopping.rs`, which failed without the fix.

**Cost.** A stop of two machines while etcd is away has status 4 even if both nodes have ended.

**What is left.** `ended` counts a node that was paused in the last second. It can acknowledge nothing when it wakes.

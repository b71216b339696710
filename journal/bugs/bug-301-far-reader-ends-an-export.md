# Bug 301: a distant client's small reads end an export

A model that tested the fix of bug 211 found it, with `--history 16MiB` and not with the default.

**Cause.** That fix had such a read pin its table. Every record that changes after a pin is saved, in the ring that exports need.

**Fix.** A read of few records pins only its slots. The serving replicas save them as they apply the cut, and link each slot to its
copy. Later versions inherit the link. So neither the metadata, the log nor the applier's inner loop knows of such a pin, and it is
good only in its epoch. A set of slots to be saved at their next change was not taken, since nothing would remove a cold one from it.

**Tests.** The stories in `cluster/far_readers.rs`.

**Cost.** The protocol has a new command and a new event. Each such pin takes up to 128 KiB of the ring, or 64 slots. A cut names at
most 8,192 slots, and further reads have their tables pinned. The snapshot that such a read returns is an ordinary free one.

# Bug 188: a sequencer that had been replaced said that a dropped table exists

A model that checked recorded loads on 1839ed06 found it.

**How it showed.** The sequencer's machine was cut off, and the others dropped a table. Eight seconds later a client on that machine was refused the table's name.

**Cause.** A success waits until its cut has closed, which shows that the epoch still stands. A rejection was sent at once, though it reads the same metadata, and even the events of a cut that may yet be lost.

**Fix.** A rejection is owed as a success is, and is paid when the cut closes. That covers the refusals of a name, of memory, of a restore and during a stop.

**Elsewhere.** What the members had said of their address space was kept after its caller had gone, and served any later order of the same size. It now serves only the call for which they were asked. The other answers in `Node::respond` were read for the same mistake. They tell of the node itself, or name their epoch, but for the refusal of a drain. That goes by the node's own map, but the command has just judged it by a fresh one, so the node can differ only if it has not yet heard of a new machine.

**Test.** The two stories in `crates/protocol/tests/stories/cluster/rejections.rs`, which failed without the fixes. The Spin models leave the metadata out, so they have no part in this.

**Cost.** A rejection takes one cut, as a success does.

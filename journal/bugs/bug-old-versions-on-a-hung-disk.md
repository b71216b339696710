# A disk that hung could cost a node 96 MiB for each checkpoint

Found by a tester of the operator's tools, from reading. It was not run with a real disk.

**Cause.** When a scan fell behind, or was ended for another reason, the old versions that had piled up for it stayed until its thread dropped it. A thread that waits for a hung disk does not, and the next scan could begin meanwhile.

**Fix.** The pile is given back when the scan is ended.

**Test.** The last in `crates/protocol/src/node/scan.rs`.

**Cost.** The node's own thread gives up to 96 MiB back at once, when a checkpoint has already failed there. That pause was not measured.
A thread that hangs in the middle of its file still keeps the buffers that it was working on, and any table that has been dropped since, until the disk answers. A node runs at most 64 such jobs.

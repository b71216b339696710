# Every way in which a node ends itself, and whether one cause reaches all nodes

Three copies are no help against what happens to all nodes alike. This list was made by reading every error that leaves `Host::serve`, every
`assert`, `expect` and `panic` in the crates that a node runs, and the signals and limits that a process can meet. It does not cover every index
and every sum that could overflow. For those there are the tests that feed nodes garbage, and the simulator.

## Causes that reached all nodes, and are fixed

| cause | now |
| --- | --- |
| A log line cannot be written, or the log blocks. | Lines are lost and counted: bugs [1](bugs/bug-01-log-ends-the-node.md) and [2](bugs/bug-02-log-blocks-the-node.md). |
| A file grows past `ulimit -f`. | The write fails. The signal is now caught before the first log line. |
| Their terminal closes, or they pass a soft limit on processor time. | [They go on](bugs/bug-new-hangup-ends-all-nodes.md). |
| A new table has no addresses. | It is refused before the cut: [bug 12](bugs/bug-12-address-space.md). |
| A node that joins again has no addresses for a second set of inboxes. | [It has given the first back](bugs/bug-new-addresses-twice-over.md). |
| The kernel kills nodes whose huge pages have outgrown `--memory`. | [Bug 15](bugs/bug-15-huge-pages.md). |
| A stranger's denials, or a client's unread responses, fill the memory. | Bugs [59](bugs/bug-59-long-denial.md) and [61](bugs/bug-61-unread-responses.md). |
| A restore cannot start a thread. | It goes on with fewer, or fails: [bug 51](bugs/bug-51-restore-short-of-threads.md). |
| A local cluster's directory is moved. | [The nodes go on](bugs/bug-new-moved-directory.md). |
| A map of another cluster arrives. It ends no process, but empties it. | It is ignored: [bug 10](bugs/bug-10-node-of-another-cluster.md). |

A burst of updates that takes too much memory is bug 16, which has its own entry.

## Causes that reach only one node, or only nodes that hold nothing

| cause | why it is no worse |
| --- | --- |
| A wrong option, a missing secret, an address or data directory in use, no thread or descriptor to start with. | These come before the node has joined. |
| The configuration store was written by another version. | It ends only a node that has never read a value from it. |
| No addresses for the inboxes and the history. | This comes as a node joins, before it holds a record. |
| No addresses for the tables, on a node that joins or trails. | The active members were asked, and have them. |
| The node has been drained. | It ends only when no map names its address. |
| The clock, the source of randomness or `epoll` fails. | These are faults of one machine. |
| No descriptor is left. | A node does not end for that, and [clients cannot cause it](bugs/bug-48-descriptors.md). |
| A checkpoint's disk is full or its file is damaged. | The job fails. Files are checked before they are parsed. |

## Causes that still reach all nodes

[Bug 194](bugs/bug-194-one-limit-ends-all-nodes.md) has since taken refused memory and `ulimit -t` off this list.

- **A broken invariant in applying a cut.** The asserts in `model/metadata.rs`, `node/applier` and `node/recovery/log.rs` run on the same cut on every member. A cut from a
  peer is checked before it is taken, so only a bug in farline leads there, and none is known. To go on would risk wrong answers.
- **A broken invariant in the sequencer or the combiner** ends one node, but clients send the same work to the next. None is known.
- **Memory that cannot be had.** A failed allocation aborts the process, and the kernel may kill it. Workers that take the reserve on every machine can do that, and so can a
  `ulimit -v` that leaves no room for the log. A table is refused unless that room is there, but nothing checks it while all tables together are under 16 MiB.
  A link's buffers also keep the size of its longest frame until it closes.
- **Signals from outside.** SIGTERM and SIGINT end a node, as does the SIGKILL of a hard `ulimit -t`.
- **Deleting a local cluster's directory** ends its nodes, on purpose. So would a program that cleans old files out of it.

## Seeing how a node ended in a test

A `LocalCluster` prints the exit status or signal, and the end of the log, of each node that has failed by itself. SIGKILL is how tests make faults, so it is printed only if the
test fails. A test that fails also prints how the nodes ended that it had started by hand. The witness did so already. `crates/cli/tests/ended_nodes.rs` tests the first two.
Nodes that `farline up` has left running have no parent in the test, so their status is still not seen.

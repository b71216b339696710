# Bug 194: one limit ended every node, and each freed the only copies

The journal had admitted it, and a model that reviewed 1839ed06 listed it. It showed in four ways.

| Cause | What happened | Now |
| --- | --- | --- |
| Memory or addresses are refused, as under `ulimit -v` or `ulimit -d`. | All three nodes of a test aborted within one large update. | A member waits and asks again, so to the others it is paused. It goes on once the limit is raised. |
| Tables under 16 MiB in all were never checked against `ulimit -v`. | One small table ended every node. | The sequencer tries its own addresses for every table, and asks the others if it is short. |
| A hard `ulimit -t`. | The kernel kills nodes with equal loads at about the same time. | A node refuses to start, unless its cluster is the temporary one of a single command. |
| The default `--memory` was at least three quarters of the memory, whatever the history and the log took. | Under a limit of 4 GiB the defaults came to over 5 GiB. This was worked out, and no node was seen to be killed. | The default history, log and reserve shrink until the sum fits. Sizes that are given come out of the tables' share. |

Each has a test. Three are in `crates/cli/tests/memory.rs`, and were seen to fail without the fix. The fourth is
`all_that_the_defaults_allow_fits_in_the_memory`, which tests a new function, and so was not run on the old code.

## What was tried

The first try asked every active member about every table. Four stories and one test on real processes then failed. A small
table then also has to wait for the slowest member, and once nodes wait for addresses, no loss is left for that to prevent.

The first fix was tested only without etcd. A model then showed that all nodes of `farline start` still ended: they start threads
for their requests to etcd, and Rust panics if it cannot map a new thread's stack for signals. Such a thread now hangs, and
its request times out. The panic is known only by its words, so
`a_thread_that_is_refused_memory_as_it_starts_does_not_end_the_node` guards that, and fails without it.

The review proposed that a node revoke its keys and keep its tables for a salvage. That needs memory at a moment when there
is none, and an operator's salvage afterwards. A pause is a fault that the protocol handles already.

To shrink the tables' share in place of the history was not chosen, because a checkpoint that fitted before must still fit.

## Cost, and what is left

Each allocation has one more comparison. On a machine with under about 18 GiB for each node, snapshots run out of history
sooner. A single member that is refused memory stays as a paused process, where it used to end and could be restarted.

No process can outlive SIGKILL, so workers that use up every machine's memory can still have the kernel kill all nodes. The
log can overshoot its size, which comes out of the reserve. A broken invariant in applying a cut would still end all members,
and [none is known](../how-a-node-ends.md).

# A fault at every step of a call

## The problem

An error or an exit status says whether anything has changed. Each test of that had chosen one moment, which somebody had already suspected. Testers kept finding other moments (bugs 441 to 456).

## What counts as a step

- **The hook `on_commit_step`** reaches only updates, and only in the library. Orders to the sequencer and the commands have none.
- **A shim over libc,** as other tests have, sees nothing, since the client makes its system calls itself. That was the first plan.
- **`strace` with an injected signal** counts for each thread apart, and would be one more thing for the checks to install. It was dropped on paper.
- **A seccomp filter that notifies a thread of the same process** was chosen. It sees every `sendto`, and stops the process just before the one that was drawn. So the request leaves only after the fault, which is the worst moment for a pause.

`crates/cli/tests/struck` takes 8 calls of the library and 11 commands through a pause, a kill, a signal, silent nodes, a stop and a power cut. They have 12 to 170 steps each.
Status 0 must leave what a rehearsal left, unless the power was cut. Status 1 must leave all as it was. After any ending, the same call must complete the work.
The count of steps varies by a tenth from run to run, so a step's number does not name one request, and a sweep can miss some.

## What it found

The suite draws one step for each call and fault. Before it went in, all steps were swept once, in about 5,900 trials on three cores and in half an hour. That found three bugs.

| Bug | Where |
| --- | --- |
| 512 | `--into` had the right status, but said that nothing was changed, in 201 trials. |
| 514 | `Group::create` said that nothing had changed, at one step of 53, after a stop or a power cut. |
| 515 | `restore` had status 0, though a power cut had undone it. |

The first drawn run passed, and bug 512 was seen only by reading its messages. So the test now checks the words too.

Two of its first rules were wrong. A stop is rightly refused during a restore. And a node may say of its own step that it did not happen, within a message about the whole.

## What it leaves out

Python and C are not struck, since they only pass the Rust client's error on. Nor are the workers of `louvain`, which have tests of their own, or `update_each`, a group's meetings, `stop`, `drain` and `salvage`.

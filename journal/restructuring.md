# New crates, and the field's words

**The problem.** The next redesign changes how cuts close and how members fail, and the code was in no shape for it. The protocol had import
cycles and linked the sockets, its timeouts were scattered, the workers' library carried administration, and many things had names of our own
making where the field has one. So the code was first moved and renamed, in a step that was to change no behaviour.

## What moved where

| Before, at `af7dff8` | After |
| --- | --- |
| `crates/fabric` | `crates/verbs`, which has no sockets, and `crates/transport` |
| `crates/register` | `crates/config` |
| The loose files of `crates/protocol` | `model`, `map` and `wire`, below both state machines, and the timeouts in `timing.rs` |
| A node's `steward`, `membership` and `rebuild` | `detector`, `reconfig`, `replica` and `recovery` |
| Administration in `crates/farline` | `crates/admin` |
| `crates/workloads` | `crates/graph`, `crates/workers` and `checks/bench` |
| `crates/verify`, `crates/chaos` and `crates/witness` | `checks/history`, `checks/simulator`, `checks/chaos` and `checks/witness` |
| `crates/cli/tests/outside` | [drills of the witness](checkers.md) |

The workers' library went from 3,248 lines just before administration left it to 2,171 at `34620e6`.

## What broke

Identifiers were renamed by a script, and the compiler checked the result. Two things got past it.

- The subcommand `janitor` became `reaper`, but a local cluster still started it by the old name, which was in a string.
  The simulator starts no process, and so could not see that. `7c34504` mended it.
- The protocol was believed to use only the verbs, but still linked the transport for one constant. A test of its structure found that (`2f369b2`).

## Did behaviour stay the same?

For 210 seeds, the simulator printed the same operations at the same times at `af7dff8` and at `e19ba92`, which ends the renaming. That comparison
does not reach further. Later commits change what a seed does on purpose: faults are [written down as scripts](simulator.md), and the simulator has the relay.

Speed was to stay within 3%. `farline bench moves --seconds 10 --json` ran on an otherwise idle machine with 32 cores, in release builds of the two
commits in turn, after one warm-up of each. These are all the timed runs, in millions of moves a second.

| Commit | 1 | 2 | 3 | 4 | 5 | 6 | Median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `af7dff8` | 3.360 | 3.461 | 3.628 | 3.496 | 3.377 | 3.436 | 3.449 |
| `273be96` | 3.625 | 3.416 | 3.466 | 3.544 | 3.573 | 3.530 | 3.537 |

The later median is 2.6% higher. That is no gain, since it lies inside the earlier commit's range, which is 8% wide.
Between the two commits the benchmark also changed its source of random numbers, though not their distribution.

## Named durations after the redo log

3f631199 had 321, counted as `const NAME: Duration` in `crates/*/src`. The aim was fewer, and it was missed. The redo log, the stewards, going round slow machines and
the pacing of copies brought more than the restore's choices gave up, and there were 385. All were then read for those that name one quantity for one reason.
Only three sets did: the margin for stragglers, the pause before a disk is tried again, and the wait to give locks or a turn back. That leaves 380.
Many others have equal values for different reasons, and were left apart. A search for public items that nothing names found two, which are deleted.

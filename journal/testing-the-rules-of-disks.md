# Testing the rules of disks

The protocol's stories reach neither the commands, nor etcd, nor real files. And the walk had passed over the release that
had bugs 411 to 431, because it kept no log by default, its operator skipped every `--force` and `--empty`, and a stall passed.

## Real processes

Each test in `crates/cli/tests/outlasting` passes with the rules, and was seen to fail with the program of acc21263.

| Bug | Test | With acc21263 |
| --- | --- | --- |
| 413 | `a_drain_just_after_a_start_…` | The drain succeeded beside two full disks. |
| 414 | `a_stop_whose_checkpoint_is_short_…` | The table never came back. |
| 414 | `so_does_such_a_stop_of_a_local_cluster` | `up` began empty, and pointed to the short checkpoint. |
| 414 | `a_stop_just_after_a_start_…` | The stop succeeded, with the dropped table in the logs. |
| 415 | Both tests in `advice.rs` | `status` advised a restore. |
| 419 | `new_nodes_found_no_second_cluster_…`, `secret_says_how_…` | A second cluster served, and `secret` said nothing. |
| 423 | `an_old_log_in_a_folder_of_its_own_…` | The old logs served. |
| 425 | `a_restore_from_named_folders_…` | It ended with status 0. |
| 430 | `sync_counts_a_disk_once_…` | `sync` succeeded with two disks. |
| 476 | `a_forced_restore_stays_forced_…` | The restore failed. |
| 477 | `an_order_that_was_refused_…` | The table was gone. |
| 479 | `a_salvage_outlasts_a_power_cut` | The cluster did not come back. |
| A failed recovery's message | `a_recovery_that_fails_after_it_has_begun_says_so` | It said that nothing was done. |

The bugs' scripts widen their windows with millions of records. These tests hold them open instead, with a preloaded library
that makes a log full, slow or hung. The tests of 476, 477 and 415's first second still race, but only to show the old bug.

What failed on the way:

- All the tests first "failed" with acc21263, but only because they could not read its stored map. For the comparison, the
  tests' reader of maps was patched to accept it.
- The salvage's test passed with acc21263 until each write took half a second.
- The test of 430 passed with it in three forms. The disk counts twice only while both its nodes are in the map, which lasted
  0.2 s. A new node with room for no shard keeps both there.

## The walk

It now keeps logs by default, runs whatever `status` prints on a line of its own, fails on a stall, and has the steps `early`,
`unmount` and `return`. Three shared cores allowed far fewer seeds than the 200 that were wanted.

| Machines | Walks of four drawn steps | Held |
| --- | --- | --- |
| 3 | 10 | 9 |
| 5 | 6 | 6 |
| 9 | 1 | 1 |

The one that broke is [bug 494](bugs/bug-494-advice-loses-a-durable-cut.md), before its fix. Two further walks of seven new
steps each held on 3 and 5 machines.

One walk of eight machines stalled while three other walks and four tests shared its three cores. Four of etcd's five members
ran, but did not answer for 140 s, until that load ended. It held with the cores to itself. So a walk needs its own cores.

## The simulator

`disks/debts.rs` has two new judges, for the time after a power cut. They draw no dice of the run, so every seed keeps its faults.

- After each removed or replaced file, all that was durable must outlast any two disks. That is about 140 trials in a run.
  It has found nothing in the product. With P8 switched off after the first power cut, it failed 1 seed of 24.
- A recovery that would lose a durable cut must say so, and be a last resort. That found bug 494.

The sweep also found [bug 495](bugs/bug-495-a-refused-disk-is-not-named.md). Without P18, 4 seeds of 24 fail, which is now a test.
Without P21, none does. In seed 31000600174 a node that had just started repeated an offer from before the power cut, which
seems to have been a late message to its address. The judge passes over an offer that does not list the node which repeats it.

Not done: the simulator has no stops or checkpoints, so P19, P20 and P22 have only the protocol's stories and the tests above.
Its labels are slow only by the faults that it had already.

# Ten bugs from an outside review

A review of `8c45b84` found ten bugs. The commits up to `af7dff8` fix them. The last column is what the authors of the fixes
recorded before each fix. Where they recorded no output, it says so, and gives the review's finding.

| | The bug | Its tests | Before the fix |
|---|---|---|---|
| 1 | With pages over 4 KiB, giving a shard back zeroed its neighbours' edges. | `giving_shards_back_leaves_their_neighbours_whole` | 4,307 wrong records of 300,000 |
| 2 | Waiting orders crowded out the calls that recovery needs. | `a_crowd_of_clients_does_not_keep_a_cluster_from_recovering_when_…`, twice | "the node dropped the call unanswered" |
| 3 | A writer's serials wrapped onto that of its receipts. | `a_writer_goes_on_committing_when_its_serials_have_come_round_to_that_of_its_receipts` | "attempt to subtract with overflow" |
| 4 | The outcomes of evicted writers were forgotten. | `every_one_of_128_writers_that_stop_polling_learns_its_outcomes` | 532,480 outcomes lost |
| 5 | A [paused writer's](paused-writers.md) updates took effect when it woke. | `what_has_not_happened_2_s_into_a_pause_never_happens` | "11 of 14 took effect on waking" |
| 6 | [Damaged bytes](fabric.md#damaged-frames) went into replicas. | `no_flipped_bit_passes_…`, four times, and `the_network_flips_bits` | A node was handed a call that nobody had made, and a cluster under load failed its check. |
| 7 | Others could read checkpoints, digests depended on the build, and messages changed without a [version](versions.md). | `modes.rs`, `a_digest_is_made_of_known_values`, `versions.rs`, `nothing_shared_has_changed_without_a_new_version` | No output recorded. The review saw mode 644. The last test failed for each of four planted changes. |
| 8 | Each WRITE's own flush ended its hold at once. | `no_flush_cuts_a_counted_hold_short`, `other_queues_see_the_old_contents_while_a_flush_waits_even_on_the_same_uplink` | No output recorded. The review saw none of 11,000 holds outlive its request. |
| 9 | Louvain [misread files](graph-files.md) and ended with status 0. | `a_matrix_market_file_is_read_as_its_matrix`, `a_file_that_could_be_misread_is_refused` | "reported 0.3648, but the output has 0.1735"; 20 of 30 doubtful files were accepted |
| 10 | A failed run emptied its output file, and a restarted part hung all parts. | `a_run_that_fails_or_is_stopped_leaves_the_old_output`, `a_restarted_part_ends_every_part` | No output recorded. The review saw an empty file and a silent hang. |

## Packing the accounts

An evicted writer's *account* says which of its updates happened. Every node keeps it until the writer has come back for it.
Some writers never do, so there is a budget.

| Option | Verdict |
|---|---|
| Count verdicts, up to 524,288 | This was the bug. A writer can have 8,192, so the budget held 64 writers. |
| Raise that budget | Unpacked, 2,047 full accounts would be 100 MB, and a new node is sent them in one message, whose limit is 32 MiB. |
| Pack each verdict into about a byte | Chosen. A verdict is the distance from the ticket before, with the outcome in its low bits. 26 MiB hold 2,047 full accounts and 40,000 empty ones. |

An account is also forgotten as soon as its writer is heard from under its new incarnation, which shows that it has been told.

A verdict takes one byte only while its ticket is less than 16 from the one before. If nearly every writer left 8,192 verdicts that
far apart, the budget would hold about 1,500 of them. That is by arithmetic, and has not been tried.

## What the fixes cost

`farline bench moves --seconds 10`, with the default five nodes, 12 workers and 10 million records, on a virtual machine with 32 AMD EPYC cores
that ran nothing else. The two commits took turns. The first turn was a warm-up, and is not in the medians. No run had a violation.

| Turn | `8c45b84`: million moves a second | slowest 1%, ms | seconds waited for the host | `af7dff8`: million moves a second | slowest 1%, ms | seconds waited for the host |
|---|---|---|---|---|---|---|
| warm-up | 3.06 | 13.5 | 4.8 | 3.23 | 12.1 | 2.8 |
| 1 | 3.01 | 14.1 | 5.0 | 2.79 | 15.0 | 9.2 |
| 2 | 2.85 | 14.7 | 9.7 | 3.11 | 12.5 | 3.0 |
| 3 | 3.16 | 12.8 | 3.4 | 3.38 | 11.4 | 1.0 |
| 4 | 2.50 | 16.8 | 11.3 | 2.39 | 17.3 | 14.3 |
| 5 | 2.58 | 16.1 | 9.8 | 2.72 | 15.3 | 5.0 |
| median | 2.85 | 14.7 | 9.7 | 2.79 | 15.0 | 5.0 |

The median fell by 2%, which is well inside the spread of either commit. The rates mostly follow how long the machine's cores waited for
its host, and the later commit had the easier turns. So these runs show no cost, but cannot rule out one of several percent.
Both commits stayed below the 3.6 million of [measured-runs.md](measured-runs.md).

## Two more

These were known when the ten were fixed, and were fixed after the runs above.

**A suspended machine.** A client's clock stood still meanwhile, so it took a long pause for a short one and sent its updates again.
It now reads `CLOCK_BOOTTIME`. That has no cheap, coarse form, so each submitted operation still reads the coarse monotonic clock, and the
exact one only when that has ticked. Correcting the coarse clock at each poll would have been simpler, but an update submitted
between waking and the first poll would then have looked old, and failed for no reason.
`both_readings_count_the_time_for_which_the_machine_was_suspended` printed "it is 3.015999997s, and not about 16ms". It uses a model of the kernel's clocks. No real machine was suspended.

**The 65,537th address.** A frame names its peer in 16 bits, and a process panicked when those ran out. A wider number would have changed every
frame, and left the table to grow without end. A new address now takes the number that has gone unused for longest.
`an_endpoint_outlives_more_addresses_than_there_are_numbers_for_peers` printed "an outbox talks to at most 65,536 addresses".

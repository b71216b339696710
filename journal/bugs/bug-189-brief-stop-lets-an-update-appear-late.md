# Bug 189: after a stop of under 0.25 s, an update could appear over 2 s later

The documents of 1839ed06 admitted it, and two models that tested that commit showed it on idle clusters. A writer was stopped
once for 60 to 230 ms while a fault held its update up. A read 2.5 s later missed the update, and a later read saw it.

**Cause.** The client withdrew a brief stop after 1.1 s, on purpose, because every busy machine makes such gaps. Updates, loads
and transactions each had their own definition of a pause.

**Fix.** A pause is any stop of over 30 ms, and an update lapses 1.5 s after the first since its handover (`client/pauses.rs`).
All the rows of `update_each` count from the call, where those beyond the first window used to count from when they were fed in.
A load sends a lapsed step again. The job and the benchmark already did, by `resend_after_pause`.

## Telling a stop from a busy machine

| Way | |
| --- | --- |
| Count every gap of 30 ms. | The review proposed this. The watcher sleeps for 20 ms, so a wait of 10 ms for a core would end all that a failover or a queue then holds up. It was not built. |
| Subtract the watcher's time on the run queue, from `/proc`. | The time that a hypervisor takes would count as stops, and a stop that begins in a wait would be cut short. It was not built. |
| Look for `EINTR` from `epoll_wait`. | It misses a stop that comes after the sleep has ended, while the watcher waits for a core. It was not built. |
| **Count the watcher's voluntary context switches.** | Chosen. Beside 48 busy loops on four cores, each of 10 stops of 50 ms added one, and none of 294 other sleeps did. |

The other threads cannot wait for the watcher's verdict, so a gap is a stop until the watcher takes it back (`lookout.rs`). A gap of
over 0.25 s is never taken back, as before. So what stays unseen is a stop of under 30 ms, a hypervisor's stop of up to 0.25 s,
and a brief stop during which the watcher never gets a core, and so never stops itself.

## The trap

A ready line has one date for all its batches. Behind a long queue, each update reaches the front just as it lapses, and has the
younger ones evicted with it. So a writer with batches under way gives up what has too little time left, up to 0.4 s early.

## Tests

The simulator now holds every stop of over 30 ms to the 2 s, in every run. These failed before the fix: its
`the_2_s_count_from_the_briefest_stop_that_a_writer_can_see`, the stories `a_brief_stop_is_never_withdrawn` and
`a_paused_writers_update_does_not_wait_out_a_slow_failover`, and
`an_update_or_a_transaction_that_is_held_up_after_a_brief_stop_never_happens` in `cli/tests/client/short_stops.rs`.
`a_load_sends_such_updates_again` is beside that, and the trap has
`a_writer_that_stutters_behind_a_long_queue_gives_up_its_oldest_updates_and_keeps_its_session`.
The audit's `examined-storm` found nothing late in two runs of two, among 67,029 updates of stopped writers.

**Checks that had to change.** The simulator, chaos and the witness allowed `Paused` only after one stop of over 0.25 s, which is
now wrong. With another fault they allowed it from 1.4 s after the first stop, and now from 1 s, because of the trap. The audit
now has the same rule. Three tests required `Paused` once stops had added up to 1.1 s, where an update may now commit until 1.5 s.

**A slip.** The rests of a client in a crowd passed for stops, in an engine whose host does not watch for it. A story showed that.

**A tester broke the first fix.** A program with 3 GiB of data forked, and the watcher was blocked in a page fault for up to 64 ms.
That passed for a stop, and ended a long `update_each`. The count now allows one switch for each page fault of the watcher
(`to_be_blocked_in_a_page_fault_is_no_stop`). So a brief stop can go unseen in the one sleep that meets or follows a fork.
That mends it only in part. With 1 GiB both of two calls committed, but with 3 GiB three of four still ended as `Paused`. To excuse
every count with a page fault in it left two of four, and was not kept. The suspect is that four forks in a row make a gap of over
0.25 s, which was not measured.

## Cost

A stop of 30 to 250 ms now ends an update that a failover or a queue holds up for 1.5 s. Any pause ends the rows of an
`update_each` that goes on for that long after it. The watcher makes four more system calls in 20 ms.

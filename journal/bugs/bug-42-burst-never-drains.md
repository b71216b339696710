# Bug 42: a burst of updates never drained

**How it showed.** Eight workers on one machine each submitted 100,000 updates, over links of 43 MB/s. After two seconds nothing
committed, and most failed at their deadline. The review of 25be620 found it.

**Cause.** A writer's heartbeat waited in the same queue as the posts of every writer on its machine. Once that was 0.8 s long, all of them were
evicted as silent. Each joined again and posted the same eight full batches, so the queue never got shorter.

**Fix.** It has two parts, and bugs 16, 43 and 62 build on them.

- While a heartbeat has been unanswered for 200 ms, the next ones go on a link of their own (`client/commit/pulse.rs`).
- A writer has only a *window* of load under way (`client/commit/window.rs`). That is halved when a session ends with work under way,
  or a heartbeat is overtaken by one that was sent 400 ms later. It grows again as batches commit.

**Tests.** The stories `heartbeats_get_past_data_that_fills_the_way_to_the_sequencer` and `work_that_was_lost_is_not_sent_again_at_the_same_size`.

**Cost.** A writer whose heartbeat has been held up keeps one more connection to the sequencer. After a change of map, a busy writer needs a few
commits to get its window back. A burst starts with 4 MiB of load, and so takes a few more commits than before.
Three runs each of `farline bench` on one noisy machine, before and after this and the fixes that build on it, gave medians of 1.09 and 1.07 million `moves` a second,
1.50 and 1.43 million with a window of 16,384, and 216,000 and 206,000 for `contended`. All three differences lie within the spread of the runs. It was not measured on many machines.

**What it does not fix.** The simulator's overloaded seeds still leave waits of over 5 s: 10 of the first 800, where it was 6.

**What failed.** At first any commit of over 400 ms halved the window. A tester found that a burst which had taken a second then timed out, 150 ms away from the cluster or beside
other writers' large updates, since commits are slow there at any size. The story `a_window_shrinks_for_a_long_queue_but_not_for_slow_cuts` shows that. The figures above are of that first form.

**What was not taken.** Every ready line could go on its own link. Then the relay could no longer gather them, and the sequencer
would get a message from each worker for each batch.

# Bug 63: short pauses were not added up

**How it showed.** A writer was stopped six times for 0.95 s. Its update committed after 5.7 s, over a newer value. The review of 25be620 found it.

**Cause.** The client judged each pause by itself.

**Fix.** The engine adds up the pauses since each update was handed over (`client/pauses.rs`), and the update ends as `Paused` when they come to more than 1.1 s. Waiting for the
cluster still costs only time. A wait of up to 250 ms is not counted, since a busy machine has many, and a commit takes only five to eight turns of its client.
The updates of a load each have their own sum, since a load may take hours. One long pause still ends all of it.

**Tests.** The story `short_pauses_add_up_to_a_long_one` takes the place of one that required the opposite. `only_the_pauses_since_an_update_was_handed_over_count_against_it` is new.
The simulator and the witness allowed `Paused` only after 1 s on end, and now allow it only after 1 s in all. The witness's planted fault of two short pauses now has two that add up to 1 s.

**Cost.** A caller that computes for over 250 ms between polls, with updates in flight, now gets `Paused` after a few such turns, unless it has set `resend_after_pause`.

**Two testers broke the first fix.** Stops of 0.22 s came on top of one of 1 s, so an update appeared after 2.3 s. A transaction could likewise use the 1.1 s once in its reads and again in its commit.
Once an update has met a pause of over 250 ms, all gaps of over 30 ms since its handover now count, the earlier ones too. The story is `waits_that_are_too_short_for_pauses_count_beside_one`.
A caller that computes between polls can so get `Paused` after a single pause, where it did not before.

To count short gaps by themselves was rejected. A caller that works for 50 ms between polls cannot be told from one that is stopped for as long, and would lose the end of any long queue, and all that waits for a failover.

# Bug 63: short pauses were not added up

**How it showed.** A writer was stopped six times for 0.95 s. Its update committed after 5.7 s, over a newer value. The review of 25be620 found it.

**Cause.** The client judged each pause by itself.

**Fix.** The engine adds up the pauses since each update was handed over (`client/pauses.rs`), and the update ends as `Paused` when they come to more than 1.1 s. Waiting for the
cluster still costs only time. A wait of up to 250 ms is not counted, since a busy machine has many, and a commit takes only five to eight turns of its client.
The updates of a load each have their own sum, since a load may take hours. One long pause still ends all of it.

**Tests.** The story `short_pauses_add_up_to_a_long_one` takes the place of one that required the opposite. `only_the_pauses_since_an_update_was_handed_over_count_against_it` is new.
The simulator and the witness allowed `Paused` only after 1 s on end, and now allow it only after 1 s in all. The witness's planted fault of two short pauses now has two that add up to 1 s.

**Cost.** A caller that computes for over 250 ms between polls, with updates in flight, now gets `Paused` after a few such turns, unless it has set `resend_after_pause`.

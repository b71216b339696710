# Bug 77: fault tests that had become less strict

Found by the review of 25be620, which compared each fault test with its former self. A tester later found that the checkers of `Paused` were laxer than the guide.

| Test | How it was weaker | Now |
|---|---|---|
| The witness | It took a failed checkpoint again five times, and a failed `verify` three times. | Each gets one try. |
| The witness and the simulator | They excused `Paused` after 1 s of pauses in all, however tiny each was. | They follow the guide: the briefest gaps do not count, and one pause must be long. The witness has two more planted faults for that. |
| Chaos | It accepted `Paused` unchecked. | Each worker times its own turns, and is held to the simulator's rule (`checks/history/src/absences.rs`). |
| `failover/crowd.rs` | A sealed sequencer under a crowd had no test. | `a_crowd_of_clients_does_not_keep_a_sealed_sequencer_from_recovering` |
| The stories of a large cluster | Two had been deleted without successors. | `the_last_witness_of_64_members_proposes_in_time_when_those_before_it_cannot` and `a_member_of_64_that_hears_from_nobody_keeps_reading_the_configuration_store` |
| `operating/documents.rs` | It repeated a command that said that a member trails, and did not check that. | It repeats it only if the cluster was not calm before, or the map has changed since. |
| The simulator's 5 s | Outside the envelope they were required only in six ranges. | Every fixed seed must keep them, 2,100,000,032 too. `farline-simulate --strict` requires that of any run. |
| The simulator's test of overload | It was ignored, and another ran its seeds and threw the stalls away. | It runs again on its 160 fixed seeds, with no allowance: see [bug 70](bug-70-overload-feeds-on-itself.md). |
| The witness's run of the last two | While bug 49 was fixed, it lost its guard against missing its case, and its run in which new nodes start beside only two others. | Both are back. The guard reads the last two's logs, since the others now serve in any case. |
| Python's salvage test | It spared an active node. | Restored with [bug 20](bug-20-only-trailing-members-survive.md). |

None of these stricter forms has failed in the suite. Two do fail on seeds that are drawn anew, and so the suite leaves those out:

- A wait of over 5 s outside the envelope. It showed under about one seed of traffic in three, with up to 6.8 s, and [has since been traced](bug-77-waits-outside-the-envelope.md).
- A wait of over 5 s after an overload, which is the rest of bug 70.

**Not restored.**

- The simulator's old rule for three crashes was built on relics, which are gone. Since [bug 17](bug-17-whole-records-on-spares.md) it salvages such runs and audits them.
- The former story had the last *member* propose. Only the witnesses watch now, while any of them is alive, so its successor has the last witness do so.
- The tests that try again when a member has stepped aside still cannot see a map that changes too often. The test of two crowded cores does see that.

**A tester checked these.** The simulator counted the engine's own long sleeps towards `Paused`, and no longer does. The witness's sum now takes in gaps of over 20 ms, where it took those of over 200 ms.
That is looser, and follows from [the client's new rule](bug-63-short-pauses.md), which counts those of over 30 ms.

**Cost.** None to the system.

# Bug 460: turns and drops starved other updates

Found by a tester of the core at `acc21263`, in four forms. All four are fixed, but the last still holds within one client. [The options](../oldest-first.md) are in the journal.

| How it showed | Cause | Fix | The tester's script now |
| --- | --- | --- | --- |
| A move that changed two records' bounded counters took 22 to 30 s beside transactions at those records. | A turn kept even the counters that it did not test. And it gave way only to updates that wanted its locks, so the two records were seldom free together. | A turn keeps counters only if it tests one, as the manual said. It then gives way to every earlier update that has had to wait, and changes one of them. | Under 0.1 s. |
| A transaction of 0.3 s timed out beside four drops a second. | A drop waited for a writer only until its first outcome, and the grant of a turn is one. | A drop then takes a place in the combiner's order of arrival, and waits for the updates and turns before it. | 1.0 s. |
| A large contended update took 7 to 17 s beside drops, if its client also sent small ones. | The same, since a small update was that first outcome. | The same. | 0.2 s. |
| A worker's ordinary counters waited for 0.6 s in each turn at a bounded counter. | A petition that a turn keeps holds up all later batches of its writer, and a steward is one writer for a machine. | The sequencer says which writers a turn keeps. A steward that has been kept for 0.1 s ends its session, which hands every update back to its worker. | 0.13 s. |

**Cost.** A drop can now wait for a turn or for contended updates, within the 1.5 s that it had for writers.
A steward that leaves a turn is evicted as `rejoining`, and its machine's updates under way are made again. With workers that keep sending changes to the turn's counter, that can happen several times in one turn. The cost of that was not measured.

**Tests.** In the stories of `turns.rs`, these fail without the fixes: `a_turn_that_tests_no_bounded_counter_keeps_none`, `an_update_of_two_records_bounded_counters_goes_before_the_next_turn_at_either`, `a_drop_waits_for_an_earlier_turn_and_an_earlier_update` and `a_drop_waits_for_no_later_turn`.
`a_turn_at_a_bounded_counter_holds_up_no_update_of_other_records` shows what is left, and is expected to fail. The arbiter would have to give single updates back to their writer, which no ruling can say.
`a_turn_that_keeps_one_of_a_stewards_updates_holds_up_no_other` fails without the last fix.

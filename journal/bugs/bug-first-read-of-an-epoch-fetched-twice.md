# After each change of map, the first reads fetched their records twice

A developer found it while tracing [bug 70](bug-70-overload-feeds-on-itself.md). It was also a cause of [bug 77](bug-77-waits-outside-the-envelope.md). No answer was wrong.

**How it showed.** On an overloaded machine, a round of 203 reads took 1.3 s, and was then thrown away whole. Where maps followed each other closely, that happened under each of them.

**Cause.** A client can use the moment that the sequencer publishes (R13) only once it has compared their clocks, and it forgets the comparison with each epoch. It asked for a new one only after a read had been put off.
So if any writer had joined, the first round of every epoch was in vain, and its reads took three trips in place of one.

**Fix.** The question travels beside the first round. If the round ends first and needs the answer, it waits for that and keeps its records (`client/read/round.rs`). The rule that decides whether its state will do is unchanged.
After 2 s its reads are put off as before, so that a sequencer which does not answer cannot keep reads of a snapshot out.

**Tests.** The story `the_first_read_under_a_new_map_fetches_its_records_once` fails without the fix. `rounds_that_wait_in_vain_for_the_clock_make_room_for_a_read_of_a_snapshot` guards the other side.

**Measured.** With the faults of bug 77 and 200 seeds of traffic, the mean of the longest waits fell from 2.13 to 1.97 s, and the runs with one of over 4 s from 3 to none. With those of bug 70 and 80 seeds, this fix alone gained nothing.

**Cost.** A client that reads now makes that one RPC in each epoch even if nobody writes. No format changed.

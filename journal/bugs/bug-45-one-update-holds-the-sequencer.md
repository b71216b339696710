# Bug 45: one valid update kept the cluster failing over

**How it showed.** An update changed the same few records 131,072 times, and went to the combiner. One sequencer after another stood still and was set aside.
An update of 131,072 large records cost four changes of map. The review of 25be620 found it.

**Cause.** Each edit of a record looked at all the earlier ones for one to be summed with. The combiner also fetched all the records of an update at once, and a step of the applier was bounded
in records and not in bytes. All three run on the node's own thread.

**Fix.** An edit looks only at the last 32 of its record. A round of the combiner fetches at most 2 MiB. A step of the applier ends after 2 MiB of slots.

**Tests.** The stories `an_update_that_keeps_changing_one_word_takes_time_in_proportion_to_its_steps` and `the_combiner_fetches_the_records_of_a_large_update_a_few_at_a_time`.
The applier's step has no test of its own.

**Cost.** A batch that keeps changing more than 32 fields of one record is summed less well, and so is larger. That was not measured.

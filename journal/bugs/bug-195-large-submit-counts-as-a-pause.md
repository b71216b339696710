# Bug 195: one large `submit_update_each` counted as a pause

A model that tested 1839ed06 found it. An idle C client submitted a million rows in one call, and about 990,000 ended as `Paused`.

The rows were dated from the start of the call, but the watcher was woken only at its end. So the call's own time was a gap.

The call now has the process watched from its start. So does the submission of any one update of over 1,024 steps, which has no
test of its own. `the_time_that_an_idle_client_takes_to_submit_rows_is_no_pause` in `cli/tests/client/short_stops.rs` failed before.
The cost is one reading of the clock in each such call.

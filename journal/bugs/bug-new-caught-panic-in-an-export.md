# A caught panic in an export's sink left its reads to be taken for completions

The review of 25be620 suspected this. `next_completion` handed them out with tag 0, and the count of operations in flight went
below zero. It now drops an operation that belonged to a blocking call. That costs nothing.

The test is `a_sink_that_panics_leaves_no_completion_behind`.

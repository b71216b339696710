# Additions to a floating-point counter could leave a value that no order of them gives

A tester found this.

**How it showed.** One update added -1e8 and then 3 to an `f32` counter of 1e8, and left 0. Two updates that each added 3e38 to one of -3e38 left infinity.
The guide says that changes take effect in the order given. Only the design admitted that such a counter "may round differently".

**Cause.** A batch summed all its additions to one counter before it sent them. That is exact for integers, which wrap, but floats round at each step.

**Fix.** A batch keeps each addition to a floating-point counter as an edit of its own (`wire/inbox.rs`). Batches were already sized for one edit for each step.

**Test.** `additions_to_a_floating_point_counter_round_one_by_one`, in `crates/cli/tests/client/fields.rs`.

**Cost.** Each further addition to the same floating-point counter in a batch takes up to 11 bytes on the wire and in a spare's log, where it took none. The format is unchanged.

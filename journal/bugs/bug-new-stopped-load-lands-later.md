# New bug: a load that had given up landed over a later update

**How it showed.** A load ended as `Partial` at its deadline. The same client then set one of its records, and read that back. A little later the record held the load's value.
A tester found it.

**Cause.** One of the load's steps was waiting in the combiner for a lock, where later updates may overtake it. An update that ends as `Unknown` can be asked about, but a load throws that id away.

**Fix.** A load that gives up on a step ends its session. Joining again settles the step before any later update of that client begins.
The tester then showed the same with Ctrl-C and another client. So the load now waits for that join, for up to 250 ms, even when it is interrupted.
If the sequencer does not answer in that time, the step may still land over another client's update, as that of a crashed writer may.

**Test.** `a_load_that_has_given_up_overwrites_no_later_update` in `crates/cli/tests/client/callbacks.rs`.

**Cost.** One join, and up to 250 ms, after a load that has failed.

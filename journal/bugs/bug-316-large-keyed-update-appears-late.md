# Bug 316: a large keyed update began to appear seconds after its writer was stopped

A model that tested 7fffed03 found it. A member was stopped for 0.5 s in `apply` during a failover, and its update appeared over 4 s later.

**Cause.** Only an update of one piece counted stops from the call. So a stop during the search for the key was forgotten.

**Fix.** The first piece always counts from the call. The later ones still count from when they are sent, since to give them up
would leave the update half done.

**Test.** `nor_does_a_keyed_update_in_pieces_begin` in `crates/cli/tests/client/short_stops.rs`.

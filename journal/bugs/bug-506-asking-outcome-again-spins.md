# Bug 506: a loop that asked `outcome` again never ended after a restart

A tester (a model) found it in the fix of bug 446, before any release had that. A worker that kept its id made a million calls in 8 s.

**Cause.** The guide says that `Unknown` means "ask again". Only a loop that took the id from the newest error noticed that this one had none.

**Options.** After `WentBack` a worker sends the update again, which was bug 446, and `Partial` tells it to. A new kind of error would change three interfaces.

**Fix.** That `Unknown` is the update's one answer. From then on its id is `Invalid`, as another client's is, and the message says that the update may or may not have happened.

**Test.** `an_update_that_was_in_flight_stays_unknown` now asks again.

**Cost.** The client remembers each such id.

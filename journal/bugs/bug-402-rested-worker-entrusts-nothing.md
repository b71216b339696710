# Bug 402: a worker that had rested for long never used its steward again

**How it showed.** On [64 machines](../where-the-time-goes.md#the-fifth-look), the steward of updates ran on only the seven that had been the last to load. No answer was wrong. It was never released.

**Cause.** The engine keeps deadlines less all the time for which its client has been excused. An update's start is not moved so. The test for whether a steward had enough time subtracted one from the other.

**Fix.** That test is made on the times as the caller gives them.

**Test.** `a_worker_that_has_rested_for_long_still_entrusts_its_updates`, among the stewards' stories.

**Cost.** None.

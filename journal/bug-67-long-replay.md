# Bug 67: everything waits while a member replays its backlog

Found by the review of 25be620. **It is fixed for a member that is well, and open for one that is still slow.**

**How it showed.** A member trailed until 450 MiB had been logged for it, and two of its partners then crashed. Every operation waited for 7 to 10 s on links of 1 Gbit/s.

**Cause.** No cut closes until that member serves, and it fetched all its shards at the same pace, though it had to serve a tenth of them or less.

**Fix.** While a serving replica is catching up, its member fetches the log of no other follower (`node/recovery/replay.rs`).

**Test.** The story `a_member_that_has_to_take_over_replays_first_what_it_must_serve`.

**Cost.** The member's other shards stay short for as long as that takes. No format changed.

**Open.** The wait still has no bound. A member that runs a twentieth of the time keeps everybody waiting for over 10 s. The remedy is to replace a member once its backlog exceeds what it has been seen to replay
in 1 s, and has not been tried. The test is in `checks/known`.

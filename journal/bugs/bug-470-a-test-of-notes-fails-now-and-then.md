# Bug 470: a test of notes failed now and then

It had failed once and left no log, so the cause below is one that repeats, and is not proved to be that one.

**How it showed.** `a_restarted_member_ends_the_doubt_only_with_the_very_note_that_it_wrote_last` failed "after mishap 2" in 3 runs of 3, if a member was made to step aside just before etcd was silenced.

**Cause.** The test was wrong. It forged a note for the epoch after the note's own. If one more map had been recorded and not yet noted, that was the store's very map, and the successor rightly vouched.
By reading, it could also stop the node in the middle of a note, which leaves none that counts.

**Fix.** It forges the epoch after the store's, and stops the node between two notes. It then passed 6 runs of 6 with that trigger.

**A wrong guess** was that the copied stamp could get the original's time. They were 14 ms apart or more in 16 runs, and 300 quick copies all differed.

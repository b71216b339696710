# Bug 90, still open: with most machines far away, updates wait for over 5 s

The check against the promises found it. Nothing is lost or wrong.

**How it shows.** Three machines of five are 180 ms away. Two step aside, and the third has to stay. The longest wait was over 5 s in five runs of six, and 8.2 s at most. At 25be620 it was 2.9 s, in one run.

**Likely cause.** It came mostly with the fix of [bug 17](bug-17-whole-records-on-spares.md), before which one run of three took that long. While a shard has a spare, each cut takes up to two more round trips, and here all of them cross the slow member.
A contended update needs several cuts. That fix stays, since the old bug lost data.

**What was tried.** Nothing yet. A spare could be sent its images together with the cut.

**Test.** The audit's `slow-three` is expected to fail.

# Bug 520: drains at once overtake each other's checkpoints

**Found** by running the suite beside busy loops, at `a657b990`. It is open there.

**How it showed.** `drains_at_once_of_all_who_have_the_last_checkpoint_leave_a_new_one` failed 4 runs of 32, with a tenth of the time stolen. In three the nodes had left, but a `drain` could not confirm its checkpoint: "another checkpoint has begun, and needs the room of this one", or its manifest had gone. Nothing is lost, and the message says what to do.
In the fourth a drain gave up after 10 s in which nothing moved. The cause of that was not looked for.

**Cause.** Each drain renews the checkpoint. It gives way to another's while that is being saved, but not once that is being confirmed. The later one then withholds the earlier, whose command takes that for a failure.

**A fix, not tried.** `renew_checkpoint` should look again after those errors, as it does after `ALREADY_SCANNING`. A drain that hands its copies over seldom needs a renewal at all. With that change, at `73f29ac8`, the test that replaces this one passed 46 runs of 46 under the same load.

# Bug 520: drains at once overtake each other's checkpoints

**Found** by running the suite beside busy loops, at `a657b990`. It is open.

**How it showed.** `drains_at_once_of_all_who_have_the_last_checkpoint_leave_a_new_one` failed 4 runs of 32, with a tenth of the time stolen. The nodes had left, but a `drain` failed with "another checkpoint has begun, and needs the room of this one". Nothing is lost, and the message says what to do.

**Cause.** Each drain renews the checkpoint. It gives way to another's while that is being saved, but not once that is being confirmed. The later one then withholds the earlier, whose command takes that for a failure.

**A fix, not tried.** `renew_checkpoint` should look again after that error, as it does after `ALREADY_SCANNING`. A drain that hands its copies over seldom needs a renewal at all.

# Bug 517: a member that kept standing still was called back each second

Found while trying to repeat bug 462 on one machine.

**How it showed.** One machine of 32 stood still for 0.7 s, and ran for 0.35 s, by turns. It trailed throughout, but the map changed seven times in 10 s, and each change stopped all writers.

**Cause.** Its probation of 0.5 s ended early in each stop, before that was found. It was called back, was found late while it was being sealed, and the map opened without it.
It had never become active, so that was no relapse.

**Fix.** A member that is late again after its probation has ended must then be prompt for up to 2 s, as one that has relapsed must.

**Test.** `a_member_that_keeps_standing_still_is_not_called_back_again_and_again` saw 12 maps without it, and allows two. In the first case, run again, it was not called back while it halted.

**Cost.** A member that stands still once more while it catches up comes back up to 1.5 s later.

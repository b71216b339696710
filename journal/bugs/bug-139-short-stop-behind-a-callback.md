# Bug 139: behind another thread's callback, a short stop does not count as the first

This was fixed by [a thread of the client](../a-thread-for-the-client.md), since a callback is no pause any more. Its test is in Python's `test_away.py`. What follows is from before that.

It is what is left of [a bug that a tester found](bug-new-first-stop-pushed-out.md#a-short-stop-before-the-turn-and-the-pause-after-it).

**How it shows.** A Python call waits for a shared client, whose other thread is in a callback. The process is stopped for under 0.25 s, but the callback and the stop together take longer. That needs no slow callback if the stop is just under 0.25 s. The turn comes, and a pause follows within 1.1 s of that stop.
The 2 s then count from the pause, where the guide counts them from the short stop. So the update can appear up to 1.35 s later than the guide says. It still happens whole, at most once, and within 2 s of the pause.

**Cause.** The engine has one list of pauses for all of a client's updates, and the other thread's callback is on it.

**What was tried.** The fix of the general case dates the work back to the short stop. Here that would make it meet the callback as a pause, so any gap of 30 ms on a busy machine could end an update that nothing had stopped.
So it is dated back no further than the end of that callback. A whole fix needs a list of pauses for each update, which was not built. It would mend [bug 94's sibling](../README.md#bugs) too.

**Test.** `checks/known/wait-for-a-shared-client.py --short-stop` is expected to fail.

# A Python update that waited for its client forgot its first stop, and landed late

A tester found it, in an attempt to break [the fix for a process at its limit on threads](bug-new-waiting-thread-yields.md), which had brought it about.

**How it showed.** A process at that limit was stopped for 0.15 s, and a second later for 0.6 s, while an update waited for a shared client. The update committed 2.26 s after the first stop, over a newer value, in 12 runs of 12.

**Cause.** The list of gaps keeps only the last 1.1 s of them. The pause was added before the first stop was looked up, and so pushed that out, if there were many short gaps between the two.
A thread that watched for itself made such gaps, since it slept for 50 ms at a time. A machine that stutters would make them under a `StopWatcher` too.

**Fix.** `Queueing` looks the first stop up before it adds the pause. A thread that watches for itself sleeps for 10 ms, as a `StopWatcher` does.

**Test.** The last case of `short_gaps_just_before_a_pause_in_the_queue_are_its_first_stop` in `crates/farline/src/handover.rs`.

**Cost.** None was seen. At that limit a `load` still raises the system's `BlockingIOError`, before it has changed anything.

## A short stop before the turn, and the pause after it

The tester who checked the fix found an older sibling, which needs no limit on threads. A process was stopped for 0.15 s while a call waited, the turn came, and a pause of 0.4 s followed a second after that stop.
The transaction committed 2.16 s after the first stop, over a newer value, in three runs of three. Only a pause within the wait had dated the work back.

Now work counts from any gap in the last 1.1 s of its wait, as though it had been in flight since. The test is `work_counts_from_a_short_stop_just_before_its_turn_unless_the_client_has_paused_since`.
Such work ends as `Paused` after a later pause as soon as work that had not waited would. What is left is [bug 139](bug-139-short-stop-behind-a-callback.md).

**Checked by another tester,** who found two things.

- `farline update` still committed 2.2 s after a short stop, if that came while it waited for a slow etcd. A new client counted all of that wait as a pause of its own, and nothing is dated back over one. It now notes that it runs meanwhile.
  The test is `a_new_client_is_not_away_while_it_waits_for_the_configuration_store`.
- The fix has a cost. Work that is dated back also meets the other thread's short absences since then. So a transaction that was stopped for 50 ms in its wait, and then worked for 0.3 s, ended as `Paused` behind a thread that worked in steps of 0.2 s. It had committed before.
  That is a form of bug 94's sibling. The fix is kept, since a late write is worse than an update that must be sent again.

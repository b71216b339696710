# Bug 337: a queue that had been cleared made all later jobs old

A tester (a model) found it in Python, with `jobs.queue.clear()` at the top of `work`. 1839ed06 ran that program rightly. Now `run`
failed after one change of the group.

**Cause.** The fix of bug 172 keeps each item's work beside the queue, by the item's id. The labels of items that were thrown away
stayed. The next job with the same id, such as the same small number, got the oldest of those.

**Fix.** The labels know how many items the queue should have (`_labels.py`). If it has another number, they are matched with
its contents again. An item that is left keeps the oldest of its labels, so a doubt ends in a refusal.

**Tests.** `jobs_that_are_thrown_away_leave_nothing_behind` fails without the fix for all four kinds of queue.

**Cost.** One pass over the queue after each direct change of it.

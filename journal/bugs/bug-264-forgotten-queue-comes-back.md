# Bug 264: a loop of sweeps with no commit ends early after a change

A model that tested the fix of bug 234 found it, and that fix has caused it. It is open, and
`checks/known/forgotten-queue-comes-back.py` shows it.

**Cause.** A stage that is done again meets the queues that it had forgotten. The loop gets no task from its first
sweep, counts no change, and ends.

**Why it has no fix.** The library sees a queue drained and forgotten, a change, and a claim. Bug 234's program makes
the same calls, and its tasks must not be handed out again. Two ways were thought through. To drop a hidden queue once
its name is used again has a stage of two sweeps do tasks twice. To keep only the queues whose updates add guesses wrong
for a task that reads a record and sets it.

The fix of 234 stays, because that a task happens once is a promise, and this loop was never safe: a change after a
sweep's last task lost its count too. But that took bad luck, and now any change does it.

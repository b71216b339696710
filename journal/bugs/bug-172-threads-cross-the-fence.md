# Bug 172: the updates of a member's other threads crossed the fence

A model that tested 1839ed06 found it. The slower threads of a lost member overwrote the results of the closed group.
Updates that waited for a shared client went out under the next generation's guard.

**Cause.** An update took whatever guard the client had when it got its turn.

**Fix.** The client remembers the spans of time in which its earlier guards were set, and refuses work that began in one
(`farline/guard.rs`). A handover dates a load, a transaction and a call that waits. In Python, `join` puts the date in a
context variable, and `_work.py` wraps the standard library's threads, pools and queues so that they pass it on. Where
nothing dates the work, as in Rust and C, the thread decides (`farline/threads.rs`): every other thread that lived when
the guard ended is refused.

These ways were thought through, and not built:

- To keep a lost member's dead guard for good does nothing for a member that joins again, and breaks the program that
  writes a summary after `run`.
- A handle for each generation is exact, but every program would have to change.
- To date an update when it is built refuses the program that builds one and applies it again after a change. It also
  misses the thread that computes first.
- To refuse older threads for ever breaks every pool, such as OpenMP's, at the first change.
- To refuse each thread once after every `join` never ends, since each refusal causes the next `join`. So trust lasts
  until the members change.

A refusal of a pool's thread may have hit new work, and the program may rely on its commit failing then. So the next
collective call ends the generation if such a thread still lives.

The first build spun in `join`, whose own barrier counted as the old work of its caller. A term now begins with the call
that sets it.

A model that tested this fix found three faults in it. A thread kept the later of its own work and a queue's item, so an
old job passed behind a new one, and a borrowed buffer made an old thread new. Now the item decides, unless the thread
was started for later work, and an item that is put back carries nothing. A callback left its work in the thread that
had called it, and now restores that. The main thread was trusted after any `leave`, which let the tasks of a program
that awaits `join` in another thread pass. Now it must call `leave` too.

It found two more later. The callbacks of a `ThreadPool` went with the pool's generation, and now go with their job's. A
main thread that has taken an old generation's note from a queue stays fenced until it calls `leave`. That is left as it
is, since a writer that has taken an old job looks the same.

**Tests.** `crates/cli/tests/group/fence.rs`, `bindings/python/tests/test_fence.py`, `bindings/c/tests/fence.c` and
`checks/examiner/tests/fence.rs`.

**The second fix.** A pool that the library could not see into was trusted again after it had been refused and the member had
joined once more. Any old job that it still had then passed. The library sees the same calls as from a new job. To have
`join` wait until the other threads are idle was thought through, but an old job may be waiting too. So such a thread is
now never trusted until it names its job's generation with `work_for`. A program that does not is stopped after four
generations, with an error that says so. Two tests that required the old trust were replaced.

That would have stopped the program that awaits `join` in `to_thread`. So in Python a `join` now comes back to whoever waits
for its thread or job. The same rule frees the main thread that has taken an old note and then waits for `run`.

No single rule was found that replaces the wrapping in `_work.py`. `work_for` alone is exact, but would stop every Python
program that has a pool or a writer behind a `Queue`, and those are safe as they are.

**The third fix.** Three ways remained by which old work became new without saying so, and they are closed as far as the library
can tell them from right programs.

- A thread that is older than the group was trusted again once that had finished. Now that holds only after Rust's `run`, which has
  had the client to itself. A program in C that runs its group in a second thread must call `leave` in the first too.
- No queue renews a job that was given to a pool. A consumer that is such a job, and serves several generations, needs `work_for`.
- An awaited `join` renewed the task that waited, and every task that it had made meanwhile, since they shared one value. A task
  now gets its own, and is not renewed if a generation's work has made it. If it keeps joining, the fifth `join` fails and names
  `work_for`. A loop that is not built on asyncio's own, such as uvloop's, is not followed in this way.

The last three tests of `test_fence.py` show these.

**What is left.** An old job passes if it reaches a thread that has new work unseen, or in Python if its thread or task takes a fresh item of new
work from a queue. A worker that takes its next job makes the same calls. `work_for` closes both.

**Cost.** A client outside any group tests one empty list for each call. A `join` lists the process's threads. A program whose
long-lived threads share a group's client, and get their work unseen, must add `work_for`, even if it has always waited for
its jobs before it joined.

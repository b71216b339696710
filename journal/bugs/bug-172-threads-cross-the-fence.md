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

**Tests.** `crates/cli/tests/group/fence.rs`, `bindings/python/tests/test_fence.py`, `bindings/c/tests/fence.c` and
`checks/examiner/tests/fence.rs`.

**What is left.** A pool that the library cannot see into is trusted again after it has been refused and the member has
joined once more. If it still has a job of an earlier generation by then, or goes on with one after `GroupChanged`, that
job's update passes. The library sees the same calls as from a new job, so it cannot refuse the one and take the other.
In Python, a thread with old work that takes an item of new work from a queue counts as new.

**Cost.** A client outside any group tests one empty list for each call. A `join` lists the process's threads. After a
change of members, an unseen pool costs one more generation or a few, and after `leave` it needs a new client. A Python
thread that one generation has started, and that later ones feed by other means than a pool or a `Queue`, stays fenced.
`run` then ends with an error that says so.

# Bug 89, still open: the client's own work on a very large read counts as a pause

A tester found it. It gives a false error, and changes nothing.

**How it shows.** A transaction that fetches 4 million records or more ends as `Paused`. So do updates that are in flight while the same client reads 32 million records in one call.

**Cause.** A pause is the time between two turns of the engine. Laying out such a read, and filling a transaction's map with it, each take over a second between two turns.

**What would fix it.** Around a large read, the client could subtract its thread's processor time from the gap, or do that work in pieces with a turn after each. Neither has been tried.

**Test.** `checks/known/large-read-counts-as-a-pause.py` is expected to fail.

# Bug 405: a node could void the note of its own last map

**How it showed.** It was found by reading, in the search for why a test of notes had failed once. It is not the cause of that failure. No answer could be wrong.

**Cause.** Under a map that goes on without members that have every shard, the node's own thread hands the note to the thread that writes it, and then changes the stamp.
That order is needed, or an earlier note could count as the last. But if the other thread was quick, the new note named the stamp from before the change, and none followed.
After a crash under that map and a restart of etcd, the successor could not speak for the member, and an operator had to run `repair`.

**Fix.** The note is handed over again after the change.

**Test.** None. The race is of a few microseconds, in a map that a test cannot hold for long.

**Cost.** One more write of a small file in such a map, off the node's own thread.

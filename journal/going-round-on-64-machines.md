# A first look at design E on 64 machines

## The question

One machine of 32 cores shows that cuts and batches go round a member that is stopped. It cannot show what 64 machines do, where four or five are slow at any moment,
packets are what runs short, and a move cost 50 to 100 CPU-µs against 8. So, before the commits and locks are rewritten:

1. What do steps 1 to 5 make there, against 3f631199 and against the same build with `--wait-for-all`, in turn on the same machines?
2. Where does a move then wait (queue, lock, post or commit), and which threads are busy? That decides what the new engine must do first.
3. Does it gain anything that a relay [holds its writes](held-writes.md) to an agent that is behind? Neither the simulator nor one machine showed a gain.

Fewer machines would not do, since the waits come from the slowest of many, and the cost from the number of peers. Short runs on 128 million records are enough.

While the machines were at hand, three questions were added: what a failure at peak costs now that an epoch ends with a tail, what one engine for a machine's workers could gain at most, and whether 2 billion records change anything.

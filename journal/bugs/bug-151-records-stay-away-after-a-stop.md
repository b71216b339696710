# Bug 151: after a clean stop, the next start served with no tables

Models that tested 1839ed06 found six ways. The fix of [bug 145](bug-145-another-clusters-checkpoint.md) mends one.

## How it showed, and why

- Only the machine with the highest address restored. If its supervisor had outlived the stop, because it was frozen or had
  started a crashed node again, it no longer looked, and nobody restored.
- That machine made three attempts in a row, and gave up for good. They could all come before the machine whose disk or
  memory was needed.
- A restore that lost a machine while it loaded had made tables, so the cluster no longer counted as untouched.
- Meanwhile the cluster said that there was no such table, and `status` did not say what it waited for.

## The fix

**The sequencer decides whether a table is missing.** When `open_table` or a group finds no whole table, it asks again with
`Command::DescribeWhole`, which is refused while a restore is unfinished or awaited. The client then waits until its timeout.

**Any supervisor restores, one at a time** (`admin/resumer.rs`). It holds a claim in the configuration store, and renews that
every 2 s. The others take over once they have seen no change for 10 s by their own clocks. A failure is recorded there too, so
that `status` can give it, and so that all machines share one back-off. A new map ends the back-off.

**A restore's number shows whether anybody asked for it.** So the unfinished tables of an unasked one leave the cluster
untouched, whereas an operator's restore that was cut short weeks later never brings the stop's checkpoint back. The sequencer
lets an operator's restore displace an unasked one, and refuses an unasked one once the wait has been given up.

**A supervisor whose node has crashed looks out for a stop** for a minute, and ends with it. One that is frozen through the
stop still outlives it. Its node then helps to found the next cluster, which does no harm.

A stop of a cluster whose records have yet to come back passes them on to the next.

## What was tried or considered

- Commit c9ab56fb gave every machine a turn, 10 s after the next higher address. A large checkpoint takes minutes to check, so
  nearly all would have checked it at once.
- To answer `NotNow` would have needed no loop in the client. But a client takes that for a sign that the map is changing.
- The stop first told a restore's tables by their names alone, and so did not save a user's table with such a name. It now asks
  the sequencer.
- A supervisor could end whenever it finds its cluster stopped. One that has slept would learn that only at the next start, after
  it had told the user that it runs.

## Tests

`crates/cli/tests/start/resuming.rs` has four, and `crates/cli/tests/checkpoints/awaiting.rs` one for nodes that are started by hand.
The first form of the test of a crash during a stop killed the node once, and passed without the fix, since the new node was in
time to be told. It now kills the node until the stop is over.

## Cost

In an empty cluster, a table that is missing costs a second order. A program that asks for one while nobody restores waits for its timeout. The
claim is one write to etcd every 2 s of a restore. The wire has changed, and `farline_admin::resume` has become `Resumer`.

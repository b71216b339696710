# Bug 111: one stalled connection sets a healthy member aside

It was fixed as part of [bug 219](bug-219-half-broken-links.md). The check of the promises at 08cd5ff found it.

**How it showed.** In `stalled-connection`, with the seed 270179, the map changed twice, where the operations page said that nobody is set aside (D17).
The connection that stalled was a witness's to the sequencer. That witness found the sequencer late after 0.34 s and set it aside, and it was back 1.6 s later.
The scenario picks among all connections, most of which are relays' and workers', and their ports differ from run to run. So it had held before, and held again with the same seed.

**Cause.** A node has one connection to each other node, for its probes and its cuts alike. A member is late after 0.2 s without a response, but a stalled connection is replaced only after 1 s.
Until then the detector cannot tell it from a paused member. So the sequencer sets aside the member that it misses, and another witness sets aside the sequencer.

**What it costs.** There are two changes of map, and nothing is copied. The longest wait in the test was 1.2 s, as for any stalled connection, and no answer was wrong.

**Test.** The audit's scenario `stalled-connection-of-sequencer` stalls those connections one after another, and is expected to fail. In five runs of five, the map changed twice for the sequencer's connection, and twice each for two or three of the others.

**No fix has been tried.** These were weighed.

- To wait for the connection's replacement before any verdict would make every paused node cost 1.6 s, where under 0.5 s is promised.
- To replace a node's connections within 0.2 s would break one whenever TCP has to send a packet again.
- A probe that is 0.1 s overdue could be repeated on a second connection, as a writer's heartbeats are, and the cuts could follow it there. That looks right.
  But it gives a member that loses packets two tries at each probe, and so changes who is set aside under other faults. It needs the whole audit and a long run of the simulator, for which there was no time.

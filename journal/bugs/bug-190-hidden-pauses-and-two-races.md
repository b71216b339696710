# Bug 190: hidden pauses and a stalled draft let updates appear late

The documents of 1839ed06 admitted four suspected wrong answers. Each was now tried on real processes, and three were real.
A time namespace hid the pauses, from a client of one thread.

## A writer's hidden pause

A pause of 0.2 s was hidden while a fault held the writer's update up. A read after 3 s missed it, and a later read saw it.
The writer ignored a lead of the nodes' clocks of up to 0.25 s.

A lead of over 30 ms now counts as a stop at some moment since the last reading (`client/commit/hidden.rs`). To end all updates in
hand, as a longer lead does, was not taken: a clock that is being slewed would then cost updates in a calm cluster. The story is
`a_brief_hidden_pause_ends_an_update_only_if_a_fault_holds_that_up`. The cost is that such an update must be sent again.

**No store can see a pause that fits in a reading's trip and the drift since.** Let the question take 100 ms and the answer none,
and hide a pause of 100 ms later. Or let the question take none and the answer 100 ms, and hide nothing. With suitable delays of
the later messages, both runs show every party the same clocks and messages. A store that ends the update in the first run ends
it in the second too, and so would have to end every update that a failover holds up.

## A reader's hidden pause

One witness's thread and etcd were stopped under load, and the writer was killed. A reader woke from a hidden pause of 3 s, and read
801 where a later read gave 802. With a pause that its clock showed, it waited. By its own clock, its assurance (R13) still held.

The sequencer now publishes that its moment has passed, and a reader that finds this drops every assurance. So does a round that
finds a moment further ahead than any can be, which has no test of its own. The story
`a_reader_whose_hidden_pause_ends_while_a_cut_is_held_up_waits_for_that_cut` failed before, and the real case now holds. A read that
began just before the moment and arrives after it now waits too.

**This is left.** If the sequencer's own thread stands still as well, and no failover follows, no word that the reader can fetch
has changed, and nor has its clock. No store whose reads only fetch memory can tell that from a run with no pause. It would take
a clock in the agent, which no RDMA card has, or a call to a thread in every read. Neither was built. The story
`so_does_one_that_finds_the_sequencers_thread_standing_still` is expected to fail.

## The sequencer's thread stands still in a draft

With etcd stopped, a debugger held that thread alone, just after it had read its clock. A writer added 5 to a counter and was killed,
and 2.3 s later another set it to 100. One cut took both, in the order of their ids, and the counter was 105 in three runs of three.
With the thread held just before it read its clock, it was 100.

The sequencer now looks at the clock again after each line that has a new batch, and leaves that for the next cut if 0.4 s have
passed (`node/live_clock.rs`). To copy the lines in one turn and judge them in the next would need no such clock, but would delay
every commit, and was not built. The story `nor_does_it_if_the_sequencers_thread_has_stood_still_between_its_clock_and_the_ready_lines`
failed before. The cost is one reading of the clock for each writer in a cut.

## A running node's address is given to another

This gave no wrong answer. The addresses of the sequencer, or of it and a second witness, were redirected to new nodes, among three
nodes and among five. The old nodes ran on without etcd, and an old client still reached them. In all four runs an update committed
on the other side, and each of the old client's reads timed out.

To drop a member is safe whether or not it has ended, since the change of map seals a witness that its reads need. Where none can be
sealed, C9 accepts only a successor that proves the end (`reconfig/takeover.rs`). So it costs as much as a crash. Nothing was changed.

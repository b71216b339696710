# Bug 214: calls outlasted their timeout, some many times over, and then committed

Two models that tested 1839ed06 found it. With a timeout of 1 s and a stalled cluster, ten calls of an `AsyncClient` failed
one after another, and an update behind them committed after 6.3 s. And a load with a timeout of 8 s took 14 s, because it
first had to ask about its table.

Every operation got a whole timeout when it reached the engine, whatever its call had spent by then.

Now a call keeps one account of the time that it has used (`crates/farline/src/time_left.rs`). Its questions, its wait for
room, and its wait in an `AsyncClient`'s queue are taken from the time of its first operations. With none left, nothing is
sent. Reads, arrays, loads, snapshots, the start of an export and `open_or_create` share that. The questions about memory
after `create_table` end at its deadline too.

A fixed deadline for the whole call was not taken. It would end a healthy load after 30 s, and would count the stops that
`timeout_skips_stops` leaves out. So the later steps of a long call still have the whole timeout each.

`a_load_shares_its_timeout_with_its_question`, `so_does_an_array_of_updates` and
`test_awaited_calls_do_not_wait_for_each_other_s_timeouts` show it. Without the fix they took 13 s with a timeout of 8 s,
and 31 s with one of 1 s. The other calls that were changed have no test of their own.

The cost is that an awaited call now times out if it waits behind more than a timeout's worth of other tasks' work, even in
a healthy cluster. An `AsyncClient` has one thread, so a call that has ended may still be reported up to a timeout later,
while that thread waits to submit another, or for as long as it feeds in a long array.

[Bug 277](bug-277-awaited-arrays-time-out-early.md) replaced the account by a deadline after all, and
[bug 278](bug-278-awaited-array-blocks-all-reads.md) ended those late reports.

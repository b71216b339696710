# Bug 26: an order that the network held back happened again

**How it showed.** A connection stalled with a `create_table` in it. The client sent the order again on a new one, had its answer, and dropped
the table. Ten seconds later the first copy arrived, and the table was back, full of zeros. It happened after `TableExists` too.
The review of 25be620 found it. The same held after `TooLarge`, for a client that had died, and for the order that starts a scan.

**Cause.** Requests are fenced by keys, and orders were fenced by nothing. The sequencer knew a repeat only while its table existed.

**Fix.** Every command that changes something has an id, and is taken only with a *ticket* from the sequencer (`node/sequencer/tickets.rs`).
A ticket is good once, in one epoch, for 1.9 s, and the next ticket for the same order voids it. So nothing can happen once the client has its
answer, or 2 s after it has stopped. A client that is still waiting may ask again for an order that has been carried out, even of the next
sequencer. So the metadata keeps the ids of the last 4,096 orders (`model/orders.rs`). If more than that came meanwhile, the call ends as `Unknown`.

A tester found two gaps in the first form of this fix. An order could wait in the sequencer's queue for longer than its ticket, and now needs a new one if it has.
A `create_table` whose first answer was lost, and whose table another client had dropped since, said that nothing had changed. It now ends as `Partial`.

Three commands have no ticket, since a stray copy changes no table and no record: `Describe`, `Pin` and `Join`. The second pins a state
that nobody reads, and the third begins a session that is evicted 0.8 s later. Requests to one named node, such as a drain, are never sent twice.

A table's name is now also checked in the client, and an error quotes only its start. A name of 30 MB used to keep the sequencer busy
until it was set aside.

**Tests.** The stories in `cluster/tickets.rs`, and `a_creation_whose_table_is_dropped_before_it_is_answered_ends_as_partial`.

**Cost.** Creating or dropping a table, starting a scan and ending a restore take one more round trip. They cannot be done over a link whose
round trip takes more than 1.9 s, or while every cut takes that long, and end as an error at their deadline there. The metadata grows by up to 80 KiB. The protocol has a new version.

**What was not taken.** An order could be made conditional on no table having been dropped since its client's view. That starves a creator
beside a client that keeps dropping tables, and does not stop a dead client's order.

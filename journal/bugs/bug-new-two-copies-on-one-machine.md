# Two replicas on one machine counted as two copies

A tester suspected this, and a test of the drawing of maps showed it.

**How it showed.** A replica may move to another node of its own machine. If that heir had finished its copy but trailed, and another machine was lost, the shard
had three complete replicas on two machines. `farline status`, the metrics and `drain` did not count it as short of copies.

**Cause.** `Map::short_shards`, and its sibling in `status`, counted members. New copies, `takes_updates` and checkpoints counted machines already, so the shard was
still rebuilt. The danger was an operator who trusted the count and stopped another machine.

**Fix.** Both count machines.

**Test.** `two_replicas_on_one_machine_are_one_copy` in `crates/protocol/tests/placement`. No test reaches that state on running nodes, so none covers the count in `status`.

**Cost.** Counting takes a small set for each shard. That was not measured.

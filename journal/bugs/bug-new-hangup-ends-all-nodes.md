# A terminal that closed ended all the nodes that were started from it

It was found in [listing the ways in which a node ends](../how-a-node-ends.md).

**Cause.** SIGHUP, and the SIGXCPU of a soft limit on processor time, had their default effect. Both may reach all nodes at once.

**Fix.** A node catches both, and goes on. A sibling: a terminal with `stty tostop` stopped every node in its background at the next log line. The thread that writes the log now blocks
SIGTTOU, since a handler only makes the write start again. That took the crate `nix`.

**Test.** `a_terminal_that_hangs_up_ends_no_node_and_nor_does_a_soft_limit_on_its_time` and `a_terminal_that_stops_writers_in_its_background_stops_no_node`, in `crates/cli/tests/broken_logs.rs`.

**Cost.** A node outlives its terminal, and has to be ended with SIGTERM or SIGINT.

**What is left.** A hard limit, which a plain `ulimit -t` sets too, ends a process with SIGKILL, and nothing can catch that.

# Bug 1: a log line that could not be written ended the node

**How it showed.** The disk with the logs filled, or the reader of a pipe went away. At its next log line the node ended with
status 101, and could not say why. All nodes log each change of map, so the first to end took the others along, with every record.
The review of 25be620 found it.

**Cause.** The logging library reported a failed write with `eprintln!`, which panics when standard error fails again.

**Fix.** A node's lines go through a queue to a thread of their own (`crates/node/src/log_queue.rs`). A line that cannot be written is
counted in `farline_log_lines_lost_total`, and the log says how many were lost once it works again. The message with which a node ends
goes the same way. [Bug 2](bug-02-log-blocks-the-node.md) has the same fix.

**Tests.** `a_full_disk_costs_lines_which_are_counted` and `a_reader_that_has_gone_ends_no_node` in `crates/cli/tests/broken_logs.rs`.

**Cost.** One thread. A node that is killed may lose the lines of its last moment. No format changed, and speed was not measured.

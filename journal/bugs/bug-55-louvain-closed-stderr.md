# Bug 55: Louvain panicked when standard error was closed, and left its tables

`farline louvain 2>&1 | head -1` exited 101. It was found by the review of 25be620.

`eprintln!` panics if it cannot write. Louvain now prints through `crates/workers/src/printing.rs`, as the rest of the command
does since [bug 32](bug-32-exit-status-with-full-output.md), and so runs to its end. That costs nothing.

The test is `a_run_does_not_need_its_standard_error`.

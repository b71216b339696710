# Bug 32: a change that had happened ended with exit status 1 or 101

With standard output on a full disk, `table create` made its table and exited 1, and `update` and `load` did their work and
panicked. A script that tries again on those statuses added twice. It was found by the review of 25be620.

The cause was that printing could fail the command. So could printing an error, which turned status 4 into 101.

The command now prints through `crates/workers/src/printing.rs`, which never panics and keeps the first failure. A command that
makes a change keeps the status of that change, and says on standard error that its output was lost. One that only reports exits
1. A signal used to kill `update`, `table create` and `table drop` without a word. It now ends their call, and they exit 0, 1 or 4
as they would at a deadline. A tester showed that Ctrl-C then no longer stopped a script, so after that signal they print the
outcome and die of it. `load` keeps its status, as `export` does.

The tests are in `crates/cli/tests/operating/endings.rs`. The fix costs nothing in speed. `status --json` into a closed pipe now
exits 0, as `status` did.

`checkpoint`, `restore`, `salvage --give-up` and `drain` also died of a signal without a word. They still end at once, but now say what may have happened, and exit 4,
or die of Ctrl-C. They say so even if the signal came before any change. The test is `an_operators_command_that_a_signal_cuts_short_says_what_may_have_happened`.

A tester found that those four commands then heeded a Ctrl-C that their shell had told them to ignore. They no longer do, as `an_operators_command_in_the_background_of_a_script_leaves_ctrl_c_ignored` shows.

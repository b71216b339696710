# Bug 448: `--into` loaded another run's communities, or left the real keys stale

Two testers (models) found it in acc21263. Two runs shared a scratch `--out`, and one loaded the other's lines. And vertices such as `1.0` were loaded as the new keys `1`.

**Causes.** The command opened `--out` by its path after the run had ended. And the reader takes `1.0` and `1` for one vertex, which a table of names does not.

**Fix.** With `--into` the workers write to a private file, as they do for a stream. The parent reads that, and only then replaces `--out`.
To compare checksums would have been less code, but would fail both runs of a pair after all their work, and could not refuse before `--out` is replaced (bug 456).

If the keys are names and any vertex was respelt, the run is refused as soon as it has read the graph. The table may have `1.0` or `1`, and the message says how to get either.

**Elsewhere.** A command that had been stopped overwrote later updates, as in bug 442. It is now refused before it changes anything, and the same command resumes the run at its output.

**Tests.** `another_runs_file_is_not_loaded`, `what_does_not_fit_changes_neither_the_table_nor_the_file`, and `a_command_that_was_stopped_overwrites_no_later_update`.

**Cost.** One more copy of the lines, in the temporary folder.

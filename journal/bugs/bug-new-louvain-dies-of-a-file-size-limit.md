# Under `ulimit -f`, Louvain died and left its draft and its tables

A tester found it.

**Cause.** A write beyond the limit raises SIGXFSZ, which ends the process. Only `export` and `node` caught it.

**Fix.** Every subcommand catches it, in `main.rs`, so the write fails as on a full disk. That also covers `--write-graph`, and a command whose standard output is such a file.

**Test.** `a_limit_on_the_size_of_files_fails_a_run_and_nothing_is_left`.

**Cost.** None. Nothing else was tried.

# Bug 290: a resumed run kept another reading of its files

A model that tested 49c0676d found it. A run that 1839ed06 had misread went on with those edges after an upgrade. One
that was begun with `--literal-names` went on without it.

**Cause.** A run knew its graph only by the bytes of its files and three options.

**Fix.** The state records the rules by which the files were read, and that option. Under other rules the run reads its
files again, and compares each name and its degree with what it has stored. Raising the run's format would have been
simpler, but would have refused the runs that were read rightly too.

**Tests.** `a_run_whose_files_an_earlier_release_has_misread_is_not_resumed`, on a checkpoint that 1839ed06 wrote, and
`a_run_that_took_its_names_literally_is_resumed_only_so`.

**Cost.** One more reading after an upgrade. If a part is away and no other can reach its files, nothing can be
compared, and the run goes on with a warning.

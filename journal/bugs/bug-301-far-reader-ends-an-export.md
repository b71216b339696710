# Bug 301: a distant client's small reads end an export

A model that tested the fix of bug 211 found it, with `--history 16MiB` and not with the default. Such a read now pins its table,
which uses the history that exports have. It is open, and has no test.

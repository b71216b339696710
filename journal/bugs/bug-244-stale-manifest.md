# Bug 244: A slow part wrote a manifest of files that had been replaced

A model that tested 1839ed06 suspected it from the code, and the test below then showed it.

**How it showed.** Both parts of a run had written their files. One was killed before it had heard of the end, and the other was stopped. The first was started again, and wrote every vertex into its own file.
The second woke, exited 0, and wrote a manifest that named both files, one with a checksum that it no longer had.

**Cause.** Only the workers' memory held the list of files. A part that found the run done, and nobody who knew the list, wrote the output again.

**Fix.** The list is kept in the store. A part that is started again takes it, if its own file is still as listed and is what it was asked for. A worker also forgets its result if the run turns out to have been written again.

The slow part cannot put this right by itself. Once the tables are gone, it cannot tell this from the usual end, in which the first part to finish drops them.

**Test.** `a_part_that_is_started_again_leaves_the_files_of_a_committed_manifest_as_they_are`, in `crates/cli/tests/louvain/publishing.rs`.

**Cost.** A run in several parts makes two more small tables.

**The rest of its kind.** A part that was started again with the same `--out` and other `--levels` still replaced its file. So did one whose fellow came with another `--out`. Both are now refused while
a part of the list is away, unless a listed file has gone already. The same test shows the first.

**A failure that was not the test's.** It failed once in ten loaded runs, with "interrupted". The shell that had started them in the background had ended while a part was stopped, which has the kernel send SIGHUP. Ending the
shell at that moment repeated it, and 67 more runs passed.

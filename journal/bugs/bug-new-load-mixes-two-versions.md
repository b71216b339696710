# `farline load` could mix two versions of a file, and succeed

A tester suspected this, and the test showed it.

**How it showed.** A file was rewritten in place, at the same length, during the second pass. The table got its first rows from the old version and its last from the new, and the exit status was 0.

**Cause.** The second pass compared only the number of rows with the first.

**Fix.** The first pass keeps a hash of each piece of 8 MiB. The second loads a piece only if its hash is the same, and otherwise ends with "the file has changed" and says how far it came.
So a load that succeeds has read the same rows twice. The file's times were not used, since they are coarse, and lag on a network file system or for a mapped file.
No reader can tell a file whose writer rests half way through both passes from one that is meant to be so.

**Test.** `a_load_takes_no_row_but_those_that_it_has_checked` in `crates/cli/tests/operating/rewritten.rs` rewrites the file in each pass, and between them.

**Cost.** The records are hashed twice with BLAKE3. That was not measured.

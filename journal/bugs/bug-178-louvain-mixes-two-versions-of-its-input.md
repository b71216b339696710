# Bug 178: `louvain` clustered a mix of two versions of its input

A model that tested 1839ed06 found it.

**How it showed.** A folder's files were replaced while the workers read them. The command exited 0, with vertices of both versions.

**Cause.** The parent took a digest. The workers listed and opened the files again, and nothing compared the two.

**Fix.** The parent hands its workers a listing, with each file's digest. A worker hashes the very bytes that it parses, and lists the folder again at the end. Parquet and NumPy files are not read in order, so those
are hashed afterwards, and their inode, length and time must be the same before and after. A part that reads a lost part's files makes such a listing too. If a file fails to parse and has changed, the change is given as the reason.

Comparing only the length and the time would have been cheaper, but a copy that keeps the time passes that.

**Test.** `a_run_whose_files_change_before_they_are_read_fails_and_leaves_nothing`, in `crates/cli/tests/louvain/given_input.rs`.

**Cost.** Each reader of a Parquet or NumPy file goes through all of it once more, as each reader of a text already did.

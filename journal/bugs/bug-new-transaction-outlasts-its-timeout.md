# A transaction could outlast its timeout many times over

The developer who fixed bug 54 left this open.

**Cause.** Each read and each commit had the whole timeout to itself, and the total was looked at only between tries.

**Fix.** Each step gets what is left, and none begins once that has run out. A commit that begins gets at least a second, or the whole timeout if that is less.
Otherwise a transaction that kept losing would often end with an unknown outcome, where it now says that nothing has changed.

**Test.** `a_transaction_neither_reads_nor_commits_once_its_deadline_has_passed` in `crates/cli/tests/client/transactions.rs`.

**Cost.** A transaction may end up to a second after its deadline. One whose closure needs longer than the timeout now fails. Each step reads the clock once more, which was not measured.

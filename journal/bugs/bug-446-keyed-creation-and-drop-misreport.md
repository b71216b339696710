# A keyed table's creation failed and had happened, and its drop succeeded and had not

Found by a tester of the clients. These are two of the three finds of bug 446.

**How it showed.** After a signal, `table create --key` had status 1 with some or all of the four tables made. After a power cut, the drop of an old handle returned no error and dropped nothing.

**Cause.** A creation passed on the errors of the steps behind its first change as they were. The drop looked for the handle in a list, and took one of another history for one that is gone.

**Fix.** Each is now one order, with the errors of an ordinary table's. Nothing is read after a creation, but for the count of `--or-open`, whose failure has status 4.

**Test.** `nobody_ever_sees_some_of_the_four_tables` and `a_handle_from_before_a_power_cut_is_refused` in `crates/cli/tests/keyed/wholeness.rs`.

**Cost.** None.

# Bug 492: `Group::table` ignored what it was asked for

A tester of the clients (a model) found it in acc21263. It was asked for 1,000 records of `f64`, and gave 10 of `u64`.

**Cause.** A table that was there was not compared with anything.

**Fix.** It goes through the same code as `open_or_create`, which refuses other fields and grows a smaller table.

**Test.** `a_groups_table_is_as_it_was_asked_for`.

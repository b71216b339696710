# Bug 490: Rust's `run` began new generations without end

A tester of the clients (a model) found it in acc21263. Work that kept its first view went through 300 generations after one change.

**Cause.** `run` joined again after every `GroupChanged`, also when its own generation still stood.

**Fix.** Such an error counts among the three tries of a stage, as it does in C and Python.

**Test.** `work_that_keeps_an_earlier_view_is_not_run_for_ever`.

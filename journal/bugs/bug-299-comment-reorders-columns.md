# Bug 299: a comment such as `sorted by: weight, source, target` was taken for the titles

A model that tested the fix of bug 288 found it. That fix took the words behind any label for titles, so weights became vertices.
Now only a label such as `columns` introduces titles. Titles behind another label are passed over, as they were before.

A row in `crates/graph/src/input/tests.rs` tests it. Only the finder's script was run without the fix.

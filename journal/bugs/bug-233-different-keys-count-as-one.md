# Bug 233: Python took a key of bytes for a number

A model that tested 1839ed06 found it. The key `b"\xff1"` was skipped after the key 1.

**Cause.** Numbers and tuples were told from text by one byte, which bytes may have too.

**Fix.** They now begin with 17 fixed bytes. Escaping the bytes instead would have parted them from the same keys in
Rust and C. A group of 1839ed06 keeps the old prefix, or it would apply its keys again.

**Test.** `test_keys_of_different_kinds_are_different_and_bad_input_is_refused` in
`bindings/python/tests/test_group.py`.

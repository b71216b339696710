# Bug 57: a C program died under valgrind as it connected

It was found by the review of 25be620. rustix looked for the vDSO through the kernel's own auxiliary vector, and valgrind has
unmapped what that names. With its feature `use-libc-auxv` it asks the C library instead. That costs nothing after the first call.

`bindings/c/tests/run` now connects under valgrind, where that is installed.

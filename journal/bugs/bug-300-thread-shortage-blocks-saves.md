# Bug 300: one node that cannot start a thread makes every checkpoint fail

A model that tested the fix of bug 194 found it. A node within 1 MB of its `ulimit -v` serves on, but cannot start the thread of a
job, and that failure ends the whole save. It is open, and has no test. Such a node should count as one without a disk.

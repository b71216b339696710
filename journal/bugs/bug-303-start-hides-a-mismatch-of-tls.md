# Bug 303: `farline start` hides a mismatch of TLS

A model that tested the fix of bug 160 found it. The node never joins, and `start` takes that for a power cut, with status 0. It is
open, and has no test.

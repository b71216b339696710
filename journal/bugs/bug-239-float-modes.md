# Bug 239: a library built with `-Ofast` changed conditions and sums

A model that tested 1839ed06 found it. It takes no fault.

**How it showed.** A worker had loaded such a library. The condition that 2^-130 equals 0 then held, and an acknowledged addition of that number to a plain field left zero.

**Cause.** A client works out plain fields on its caller's thread, with the processor's floats. Such a library turns subnormal numbers off for that thread, and `fesetround` changes every sum.

**Fix.** Sums and comparisons of floats are done in software, by `rustc_apfloat` (`crates/protocol/src/model/float.rs`).

**What was rejected.** To set the processor's mode around each call needs unsafe code for each architecture. To use software only for tiny numbers would have left the rounding.

**Test.** `bindings/python/tests/test_float_modes.py`, which failed without the fix. Two property tests compare the software with the processor's default.

**Cost.** One addition of floats takes about 47 ns, measured in a loop on a busy machine, on each replica of a counter. Integers are as before, and the job uses only those.

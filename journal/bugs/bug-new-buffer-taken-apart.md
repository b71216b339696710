# Python took a buffer of bytes apart, and stored its last byte

A tester found it. `Update.set` of one id with a `ctypes` buffer that held `abcd` stored `d`, with no error.

**Cause.** NumPy makes a row of single bytes of such a buffer, and a single id is repeated for each value of a row. `require` and a transaction's `set`
did the same, and so did a `memoryview` of characters. A `bytearray` or a plain `memoryview` became a row of small numbers for a numeric field, and an empty one became no
step at all, so that a condition was dropped. NumPy also reads a subclass of `bytes` as the digits of a number.

**Fix.** These are an `InvalidError`, as ids too (`refuse_misread_bytes` in `_given.py`). An `array.array`, and whatever has `__array__`, is still a row of values.

**Test.** `test_a_buffer_of_bytes_is_not_taken_apart`.

**Cost.** A bare buffer of one-byte numbers, such as a `ctypes` array of `c_uint8`, now needs `np.asarray` around it.

**What was not taken.** To take a buffer as one value would be a guess, since a row of an `S1` field looks the same.

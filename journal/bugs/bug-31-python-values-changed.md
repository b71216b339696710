# Bug 31: Python rounded integers for float fields, and cut raw bytes

`require(">=", 16777217)` held for an `f4` of 16777216, 1e300 became infinity, and `Transaction.get` dropped the zeros at the end
of a key. It was found by the review of 25be620. A tester added that the mask of a masked array was dropped, and what lay under it
stored.

All were NumPy's own conversions. Now an integer that a float field does not hold is refused, in a list among floats too, and so
are a float that would become infinite or zero, and a masked item. The error names the field and the item. A fraction still
becomes the nearest `f4`. `get` returns all of a field's bytes, so a short value in an `S` field now comes with its padding. A
table does not record whether `V` or `S` was declared, so arrays still have `S`; they hold every byte.

The tests are at the end of `bindings/python/tests/test_bad_input.py`. Values for a float field of another dtype cost one more
pass, which was not measured.

A tester found that a number or a masked item in a list of bytes was stored as text, if the field was wide enough. That is now refused, and so is a transaction whose body is a coroutine or a generator, which returned
without having run. The tests are `test_only_bytes_go_in_a_wide_field_of_bytes` and `test_a_transaction_whose_body_would_never_run_is_refused`. Each item of such a list is looked at once more.

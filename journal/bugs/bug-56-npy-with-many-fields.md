# Bug 56: `export` to `.npy` panicked for a table with thousands of fields

It was found by the review of 25be620. The library never chooses version 2 of the format, which a header of over 64 KiB needs. The
command now writes the header itself, in the lowest version that will do. That costs nothing. NumPy reads a header of over 10,000
bytes only if it is given `max_header_size`.

The test is `thousands_of_fields_and_odd_names_fit_in_an_npy_header`.

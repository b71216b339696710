# Bug 86: a load that a signal cut short said nothing

The table was half loaded, and that looked just like an interrupted check, which changes nothing. It was found by the review of
25be620.

`load` had no handler. A signal now ends it with the usual message and exit status 4, or with 1 if nothing was loaded. A tester
showed that the handler made a load deaf while its file did not answer, so the file is now read on another thread. That costs a
copy of each piece.

The tests are `a_load_that_a_signal_cuts_short_says_so` and `test_a_signal_ends_a_load_whose_file_does_not_answer`.

# Bug 86: a load that a signal cut short said nothing

The table was half loaded, and that looked just like an interrupted check, which changes nothing. It was found by the review of
25be620.

`load` had no handler. A signal now ends it with the usual message and exit status 4, or with 1 if nothing was loaded. The fix
costs nothing.

The test is `a_load_that_a_signal_cuts_short_says_so`.

# Bug 30: `result()` after `close()` said that nothing had changed, for rows that had committed

It was found by the review of 25be620. `result` always went through the client, whose error was `InvalidError`. Now an array or a
read that is over needs no client, and `close` ends what is in flight as its deadline would. So `result` gives the outcomes, or an
`IncompleteError` with the doubtful rows marked. That costs nothing.

The test is `test_results_outlast_their_client`.

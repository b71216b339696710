# Bug 294: some calls kept their time by rules of their own

A model that tested 49c0676d saw the first, the second and the last of these by reading.

- `Group::apply` gave its read and its update a whole timeout each. It and `finish` now have one deadline. An update in
  pieces has its timeout anew for each, as a load does.
- `transact` went by the wall's clock, and so ignored `timeout_skips_stops`. So did an export's second try, and the wait
  for a new table's memory. All now use the deadline of [bug 277](bug-277-awaited-arrays-time-out-early.md).
- `outcome` gave a whole further timeout to the read by which it explains the refusal of a group's update.
- A client copied the description only when it polled. If the library's thread received an answer first, a call could go by
  the older one, and refuse an id as out of range. It is now copied whenever a blocking call takes an answer. The tester
  could not provoke this in 72,615 reads.

**Tests.** `an_update_with_a_key_shares_its_timeout_with_the_search_for_that_key` and
`a_transaction_s_timeout_skips_a_stop_if_the_client_s_do` in `crates/cli/tests/client/deadlines.rs`. The rest has no test
of its own.

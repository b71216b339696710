# Bug 282: a load that named a lost record overwrote others

A model that tested 49c0676d found it. A client that had been idle during a salvage changed 83,968 records before it
failed with `Partial`.

**Cause.** The load looked for lost records in the description that the client happened to have.

**Fix.** A load of more than one update first reads one of its records. No read succeeds under the map from before a
salvage, so the description is then new enough. To ask for the description would do too, but would have the sequencer list
all the tables for each part of each worker's load.

**Test.** The end of `test_records_that_an_operator_has_given_up_raise_lost_error` in `bindings/python/tests/test_faults.py`.
`a_load_sends_such_updates_again` now lets that read through before the nodes stop, or it would hold up no update.

**Cost.** One round trip for each such load.

# Bug 502: `outcome` waited for an update that the client never had

A tester of the clients (a model) found it.

**How it showed.** The id 0, or one from an earlier history, gave `Unknown` after the whole timeout, so a loop that asks until it knows never ended. `Invalid` is promised.

**Cause.** A client took every id without an answer for one that is still undecided.

**Fix.** Its serials follow each other from a random number, so it knows which it has given. Any other id is `Invalid` at once.

**Elsewhere.** A group's creation writes its plan through a client of its own, and passed on that one's id. Its `Unknown` now names no update.

**Test.** `a_new_client_refuses_the_id_of_an_update_that_it_never_had`.

**Cost.** None.

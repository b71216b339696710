# Bug 329, open: a refused update makes a salvage give up a trailing survivor's records

**Who found it.** A tester (a model) of the core.

**How it shows.** One node of five trails, one update is refused, and three other nodes crash. The salvage gives up the survivor's shards, though no record has changed. They are still written to the file of perhaps old records.

**Cause.** A refusal goes in a batch, and every batch moves `Metadata::last_change`.

**A fix to try.** A ready line would say how many of its last batches have no edits, and so would the combiner. A cut would carry that for each writer. This was drafted, but neither built nor tested. It changes the wire, and leaves the arbiter's refusals.

**Test.** `checks/known/refused-update-makes-a-salvage-lose-records.py` is expected to fail.

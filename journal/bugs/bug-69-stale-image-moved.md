# The fix of bug 69 could move a stale image over a newer one

A tester found it in c22d8b3, within twenty minutes of its landing. It lost acknowledged updates.

**How it showed.** After one crash and a finished rebuild, 64 to 256 records of the new replica lacked an update, and `farline verify` said that the replicas differed.

**Cause.** One record could have an image both on the heap and in the table. A spare fetches again a record whose image is from an earlier epoch. If that image moved to the table meanwhile, the response put a second one on the heap.
Later cuts changed only the one in the table. When the second one moved too, it was written over that.

**Fix.** A fetched slot is dropped if the table has the image by then, so no record has both. Besides, a move never writes over a slot that is an image already.

**Test.** `one_that_moves_while_it_is_being_fetched_again_is_not_kept_twice`, in `crates/protocol/tests/stories/cluster/spare_in_place.rs`.

**Why the simulator missed it.** This is reasoned, and was not traced. The moves must be held up across a change of map, go on during one fetch, and be held up again for two cuts. In the simulator only the touching of memory holds them up,
since its few records never fill one step of 4,096, and that would have to end and begin again within one fetch.

**Cost.** None.

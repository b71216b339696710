# Bug 50: one flipped bit on the way to etcd kept all new clients out

**How it showed.** A bit flipped in the request that recorded a map, and etcd kept the damaged value. No new client, checkpoint or restore could read it.
The review of 25be620 found it.

**Cause.** The value had no checksum, and nobody read it back.

**Fix.** A second key holds the value's CRC-32, and both are written and read back in one transaction (`crates/config/src/etcd.rs`). If they disagree, the writer
writes them again, up to four times. A reader that finds them disagreeing takes the store for one that cannot be reached, so a client goes to the nodes that it remembers.

One case is left, and takes two faults within milliseconds: if the write is damaged and its writer then dies or loses etcd, the value stays unreadable. The cluster then serves
as when etcd's data is lost.

**Tests.** The two tests `a_value_that_is_damaged_on_its_way_...` in `crates/config/tests/store.rs`.

**Cost.** The response to a swap now carries the value. The checksum has a key of its own so that the value stays plain JSON, in which any build can find the versions.

**Still open.** `checks/known/etcd-damage-outlives-author.py` shows the case that is left. A reader could mend the value if a stripe of parity were stored with the checksum. That changes
what is stored, and was not tried.

# Bug 50: one flipped bit on the way to etcd kept all new clients out

**How it showed.** A bit flipped in the request that recorded a map, and etcd kept the damaged value. No new client, checkpoint or restore could read it.
The review of 25be620 found it.

**Cause.** The value had no checksum, and nobody read it back.

**Fix.** A second key holds the value's CRC-32, and both are written and read back in one transaction (`crates/config/src/etcd.rs`). If they disagree, the writer
writes them again, up to four times. A reader that finds them disagreeing takes the store for one that cannot be reached, so a client goes to the nodes that it remembers.

That left one case: if the write was damaged and its writer then died, the value stayed unreadable. So a third key now holds a stripe of parity, with which any reader
mends damage to one place in the value (`crates/config/src/parity.rs`). It has its own copy of the checksum, so damage to the second key is outlived too. Damage in two
places far apart is still only detected, and then needs its author to live for one more request.

While fixing that I found a sibling. A flipped bit in the revision that a swap expects could make it the present one, so that a stale map replaced a newer one. The
revision is now sent and compared twice.

**Tests.** In `crates/config/tests/store.rs`: `a_value_with_a_flipped_bit_is_read_though_its_author_never_writes_again`, `a_flipped_bit_does_not_let_a_stale_swap_through`, and the two
tests `a_value_that_is_damaged_on_its_way_...`. Those two now flip two bits, since one no longer leads to the second write or the error that they are there for.

**Cost.** The response to a swap carries the value, and the parity adds a sixteenth. Checksum and parity have keys of their own so that the value stays plain JSON, in which any build can find the versions.

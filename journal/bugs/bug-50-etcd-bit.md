# Bug 50: one flipped bit on the way to etcd kept all new clients out

**How it showed.** A bit flipped in the request that recorded a map, and etcd kept the damaged value. No new client, checkpoint or restore could read it.
The review of 25be620 found it.

**Cause.** The value had no checksum, and nobody read it back.

**Fix.** A second key holds the value's CRC-32, and both are written and read back in one transaction (`crates/config/src/etcd.rs`). If they disagree, the writer
writes them again, up to four times. A reader that finds them disagreeing takes the store for one that cannot be reached, so a client goes to the nodes that it remembers.

That left one case: if the write was damaged and its writer then died, the value stayed unreadable. So a third key now holds parity, with which any reader
mends the value (`crates/config/src/parity.rs`). It has its own checksum, so damage to the second key is outlived too.

While fixing that I found a sibling. A flipped bit in the revision that a swap expects could make it the present one, so that a stale map replaced a newer one.

A tester broke the first fix of both. etcd skips a field whose name it does not know, so a bit that flipped in `value` stored nothing, and one in `compare` made the swap unconditional.
The parity is now a whole copy, unless the map is over 700 KiB, which takes several hundred nodes. Beyond that it mends damage to one place. And the swap is a transaction within
another, each with its own comparison.

**Tests.** In `crates/config/tests/store.rs`: `a_value_with_a_flipped_bit_is_read_though_its_author_never_writes_again`, `a_flipped_bit_does_not_let_a_stale_swap_through`, and the two
tests `a_value_that_is_damaged_on_its_way_...`. Those two now damage the parity as well, since they are there for what is beyond mending.

**Cost.** A swap writes twice as much, and its response carries the value. A read fetches the parity only if it needs it. Checksum and parity have keys of their own so that the value stays plain JSON, in which any build can find the versions.

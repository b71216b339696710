# Bug 88: statements in the documents that were false

Found by the review of 25be620.

`docs/operations.md` now says which checkpoints are never replaced and how to remove them, warns of `$(hostname)` as an address, names etcd's key and the need for a new secret,
and gives an added node its `--data`. `farline verify` gives the same advice as that page. `farline drain` has exit status 4 once a drain has begun, which came with [bug 40](bug-40-stuck-drain-says-drained.md).

A node still accepts a loopback address to advertise while it listens on another, since a cluster on one machine may do that.
The tests run the page's examples, but none shows that these sentences were false. The corrections cost nothing.

## The last reading

A tester followed the page on operations once more, and found three steps that failed as they were written. `farline salvage --confirm-ended` also needs `--give-up`. A restore with `--nodes` also needs `--force` if a member's machine has not come back.
And `--nodes` is needed with fewer nodes than their own `--nodes`, as after a drain, and not only with fewer than before. The page, the README and two error messages now say so. Only words changed, so there is no test.

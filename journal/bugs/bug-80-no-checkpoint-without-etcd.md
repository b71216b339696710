# Bug 80: no checkpoint could be taken after etcd had lost its data

Found by the review of 25be620.

**How it showed.** With etcd back and empty, `farline checkpoint` said that no node had started. Under the systemd unit it also failed whenever etcd was down.

**Cause.** A client used the addresses that it remembered only if the store could not be read. It kept them beside the secret, in a folder that the unit cannot write.

**Fix.** It also uses them if the key is missing and a node listens at one of the first three. If the secret's folder cannot be written, it keeps them in `CACHE_DIRECTORY`, which the unit now has, or in the user's cache.

**Test.** The last in `crates/cli/tests/failover/etcd.rs`.

**Cost.** A client that starts before any node knocks at up to three old addresses each time that it looks. The unit has still never been started under a real systemd.

**A tester broke the first fix.** A node that started after the loss entered itself in the empty store, and clients then waited for more founders. They now go to the remembered nodes whenever the store has no map
and one listens that is not a founder. The test has that case too.

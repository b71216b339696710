# Bug 263: with a full or read-only home, the loss of the first machine stopped the cluster

A model that tested the fix of [bug 156](bug-156-drains-destroy-etcd.md) found it. 1839ed06 has it too.

**How it showed.** Four members of etcd served, but the nodes asked only the first machine's.

**Cause.** A supervisor told its node of the members through a file in the home directory, and a failure to write that was ignored.

**Fix.** If neither place in the home can be written, both use the folder `start/` in `--data`. It costs nothing.

**Test.** `nodes_follow_the_members_though_nothing_can_be_noted_in_their_homes` in `cli/tests/start/seats.rs`.

**What is left.** If `--data` is full too, a node knows only the members that were last noted.

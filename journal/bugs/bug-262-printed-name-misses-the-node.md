# Bug 262: while etcd was down, a printed name did not find the node on its own machine

A model that tested the fix of [bug 230](bug-230-no-checkpoint-without-etcd.md) found it.

**How it showed.** The name that a machine had been joined by worked, and the one that it had printed did not.

**Cause.** The signpost and the noted nodes went by the whole name, with its addresses.

**Fix.** For a guarded cluster, both go by the secret's mark, and only a name that has been identified uses them.
A machine that remembers no member of etcd still notes the nodes by the whole name, since it could identify no name while etcd is down. It costs nothing.

**Test.** `any_name_finds_the_node_beside_it_while_etcd_is_down` in `cli/tests/start/names.rs`.

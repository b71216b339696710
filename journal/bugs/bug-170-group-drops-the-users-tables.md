# Bug 170: a group dropped the user's tables

A model that tested 1839ed06 found it. A group called `pagerank` ended normally, and the user's table `pagerank/ranks`
was gone. `remove` did the same with no such group.

**Cause.** A group took every table for its own whose name began with the group's and a slash.

**Fix.** A group's table now has a mark in its nonce: 32 bits that the group has drawn, and a hash of those and the
table's name (`farline/owner.rs`). The mark comes to be with the table, and checkpoints keep it, so no format has
changed. A user's table that has a name which the group needs gets a clear error. A group of 1839ed06 has no marks. If
its roster is there with just the roster's schema, its tables are those with both a group's name and a group's schema.

**Other ways.** A list of tables in the roster cannot be written in one step with a creation, and a salvage can lose it.
Reserving the names would not protect the tables that users have already. A nonce in every name would change the names
that the manual gives.

**Tests.** `crates/cli/tests/group/ownership.rs`, and `released.rs` there with a checkpoint that 1839ed06 wrote. Both
failed without the fix.

**Cost.** Making a group takes two or three more listings of the tables. In a group of 1839ed06, any table under
`NAME/own/` still counts as the group's, since those have no fixed schema. What 1839ed06 left of a group whose roster it
had dropped must be dropped by hand, and the error names it. A group's table that is restored by itself has no mark.

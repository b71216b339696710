# Another user could read an export

**How it showed.** In a folder such as `/tmp`, a user with no secret made an empty `graph.csv` of mode 666. The export's draft took that mode at once,
the stranger read every record from it, and the command then failed and said that nothing was written. With no attacker, a file of mode 640
and the group `lab` was replaced by one of mode 640 and the owner's primary group. A tester found both.

**Cause.** The mode was copied alone, and too early. It means something only together with the file's owner, group and access list.

**Fix.** A draft stays private until it is whole. It then takes all of those from the older file, if that is the user's own and the group can be kept, and otherwise
stays private (`workers/src/output/access.rs`). The notice of a Louvain run in parts, and the copy of an older file where there are no hard links, get theirs in the same way.

A stranger could also take the name with a pipe, or with a link to a file that all can read. So in a folder with the sticky bit, a name that belongs neither
to the user nor to the folder's owner is refused before any work is done. A folder on the way that a stranger owns is still trusted.

**Tests.** `crates/workers/tests/access.rs`. Three of the five need root, and say so if they are skipped.

**Cost.** A file that replaces a colleague's is private, where it used to keep its mode. Root cannot replace another user's file in `/tmp`.

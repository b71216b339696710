# Bug 186: before a group had begun, nobody could take a dead member's number

A model that tested 1839ed06 found it. The group began with the dead process, and refused the living one.

**Cause.** Members that waited for the start gave no sign of life.

**Fix.** They beat in their seats. A process with the same number listens for six beats. Under *shrink* and *end*,
whoever opens the first generation first hears every member, and frees the seats of those that stay silent.

**Tests.** The last two in `crates/cli/tests/group/membership.rs`.

**Cost.** A member that waits sends two updates a second. Under those two policies a group begins up to a second later.
Under *replace* nobody is asked, since a dead member is found and replaced after the start.

# Bug 148: a confirmed checkpoint was removed on a guess of the next one's size

Two models that tested 1839ed06 found it. The journal had admitted the first case.

**How it showed.** After a table had grown, a checkpoint removed the only way back, and then failed for lack of room. After a table was dropped, a checkpoint of 627 bytes removed a kept one from disks with 10 MiB free.

**Cause.** A node took the last checkpoint's size for the next one's, and the command removed before it had tried. After a save had failed, only the first node to fail knew its size, since the others were abandoned, so their shares were guessed too.

**Fix.** The save always comes first, and runs to its end on every node. One that finds no room counts the rest, and its job's result says how much it could not write. The command works out on paper what must go from each disk, and removes nothing unless all can be given their room. It then takes back any choice that a later one has made needless. The nodes keep no state about room any more.

**What was rejected.** To compare the counted size with the free space after the failure would miss a file system that several machines share, since each finds room for its own part. So a failed save keeps its files until the command abandons it, and the shortfalls add up. A probe of which nodes see each other's folders would pool their room too. It was not built, and says nothing about quotas.

**Test.** `crates/cli/tests/checkpoints/counted_room.rs`. Four of its five tests failed without the fix. `none_goes_from_one_disk_while_another_cannot_be_given_room` passed before, and guards the new plan.

**Cost.** Where room is short, every checkpoint scans and writes twice. If its command is killed, the part that did not fit stays on the disk until the next checkpoint, as a finished part always has.

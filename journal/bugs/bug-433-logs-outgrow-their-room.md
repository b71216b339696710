# Bug 433: a slow member, a heavy load or one full disk filled every log

Found by the testers of disks and of limits. The same causes were what was left of bug 432.

**How it showed.** On disks of the stated size, `durable` stood still for a minute or for as long as a load lasted, and a power cut then undid 40 s of updates.
After a power cut in that state, two disks of three had no room for new bases, and nothing was ever durable again.

**Cause.** There were four.

1. A base copied one piece in each turn between cuts, however much those cuts had logged.
2. While `durable` was stuck, a disk kept a minute of log, whatever its room.
3. The chains of the stuck cut could take three quarters of the room, so no whole chain could last beside them.
4. A member that trailed wrote no bases, so its chains grew until they ended, and none began again.

**Fix.** [The log's room](../the-logs-room.md) has the reasoning. Bases that are due copy at least two bytes for each of log. A disk that is short of room asks for a higher floor.
Bases are renewed so that one set of chains takes half of the room. A member that trails writes bases from its followers.

**Test.** The first four stories in `crates/protocol/tests/stories/cluster/redo/room.rs`. Each of the four parts, and the check for slots that are ahead of their cut, was switched off by itself, and one of them failed each time.

**Still open.** A member that trails writes no bases once the tables have changed since it was last active, or while the map has losses. It writes none of the catalog, which matters on three nodes.

**Cost.** A probe's answer has one more field. A disk with less than 6.5 times its tables writes more bases: at the stated room, 1.33 bytes for each of log where it was 0.5.

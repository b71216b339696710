# Bug 475: the store remembers only 32 clusters

Found by two testers of acc21263, on real processes. It lost nothing.

**How it showed.** A machine that was off for 33 starts of its cluster stayed out until its log was emptied. A snapshot of etcd from 34 starts ago counts as a rival, so that new clients get no answer until `repair --keep`.

**Cause.** Each start from the logs founds a cluster, and `ANCESTORS_MAX` cuts the list of those given up. The receipt has the whole line, but a node outside the map has only the store.

**Fix.** The store names its cluster's line, and the span of the cuts of the ancestors that it no longer lists. A node whose log stands for such a cut joins, and its label then decides by the receipt (P18).
A larger limit would only have moved the bug, and the whole list would take 200 bytes of etcd's 1.5 MiB for each start.
The span was first in the map's lineage. That one byte on the wire shifted a kept script of the simulator by microseconds, until it missed a step, and only a node that reads the store needs it.

**Test.** `a_machine_that_has_been_away_for_many_lives_joins_again`.

**Left.** If such a disk has a cut that a recovery has left out, its node joins, and `status` names the disk as bad. A log still stays out if it is from before a restore over 32 starts ago, or if etcd has lost the map since the last start, and so old a snapshot of etcd is still a rival.

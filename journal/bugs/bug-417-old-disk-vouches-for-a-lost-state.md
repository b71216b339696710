# Bug 417: a replaced disk vouched for a state that was not the last

Found by a tester of acc21263, on real processes.

**How it showed.** `recover --without` two nodes went back to the disk of a machine that had been replaced, said that nothing confirmed was lost, and then deleted the replacement's log.

**Cause.** Absent disks were counted by the old receipt's roll, and fewer than three passed for proof.

**Fix.** Only a majority is proof. Without one, the order must name every member of the stored map whose disk has not been found (P14). A disk with more than was kept stays out afterwards (P18).

**Test.** `a_disk_from_before_its_node_was_replaced…` in `stories/cluster/redo/verdicts.rs`, and `a_disk_with_more_than_an_operator_has_settled_for_stays_out` in `stories/cluster/redo/giving_up.rs`.

**Cost.** A cluster of three that goes on from one disk is warned that it may lose confirmed updates.

# Bug 495: `status` offered only to lose every table, where emptying one disk would have done

The simulator found it in seed 31000000084, while the new rules of disks were being tested.

**How it showed.** Of three machines, two had damaged disks, and the configuration store had lost its data. The third disk
had everything. The nodes offered only `recover --empty`, as a last resort, and did not say why.

**Cause.** One disk's label was damaged, so it went by its files' headings. One of those named a cluster outside the receipt's
line, probably that of a recovery which had been begun again. P18 kept its node out, which left two machines. That refusal
was told only to somebody who gave an order.

**Fix.** When only `--empty` is left, the reason says why no order can keep the tables, and so names the disk.

**Test.** The simulator's operator empties a disk that is named so, if that disk has been struck already. The seed then comes
back with all that was durable: `a_disk_that_keeps_the_tables_away_is_named` in `checks/simulator/tests/disks.rs`.

**Cost.** The disk must still be emptied by hand.

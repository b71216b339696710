# Bug 494: `status` offered a recovery that lost confirmed updates as safe to run

The simulator's new judge of stated losses found it, in 17 of 1,000 seeds with power cuts.

**How it showed.** In seed 31000000370 three disks could not be read for a few seconds. The nodes offered `recover --force`,
which would have lost the cuts 279 to 2095, and `status` would have put that on a line of its own. In seed 31000000196 no disk
was missing, one had passing read errors, and the offer was `recover --empty`. The walk met it on real processes too
(seed 104 on three machines, which had grown to four): three logs were not mounted, and its operator lost two synced updates.

**Cause.** `Findings::prospect` called a recovery that keeps tables a last resort only if it left some node out. A disk that
had failed to read passed for one that had nothing.

**Fix.** Any order that stops short of the cut which the receipt claims is a last resort, unless a checkpoint has more.

**Test.** `judge_stated_loss` in the simulator. Seed 31000000014, which is one of CI's fixed seeds, fails without the fix.

**Cost.** An operator who has really lost three disks finds the command inside a sentence.

An unforced order that does without three or more disks had the same flaw, which was found by reading. It is now a last resort too, as `an_order_that_does_without_three_disks_is_a_last_resort` shows.

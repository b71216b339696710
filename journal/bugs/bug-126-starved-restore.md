# Bug 126: a restore with large schemas failed on a starved machine

A test found it, and a tester narrowed it down: `the_largest_schemas_are_restored_from_many_disks` failed whenever it had about one core. It is fixed down to half a core.

**How it showed.** The restore ended with exit status 4, since a loader could not connect in 30 s. No data was lost, and it could be run again.

**Cause.** Nine nodes started four loaders each, all at once. Every loader is sent all 4 MB of schemas, by several nodes, and again with each new map. That starved the nodes, which made more maps.

**Fix.** A node connects its loaders one after another, and starts a further one only if the last has connected within 0.5 s.

**Test.** That test is unchanged. On one core it failed before, and now passed six times of six. On half a core it passed twice of twice. With more cores it passes either way.

**Cost.** A node that is slow to connect loads with fewer loaders for the whole restore. That was not measured.

**What stays.** On a third of a core, two runs of three still ended with exit status 4 and "the node is not the sequencer". The likely cause is that the last order, which names the tables, ran out of its 30 s. A longer wait there has not been tested.

**Checked by a tester who did not write it.** 19 restores of 3 million records under faults were all exact, and so were three of the largest schemas into nine nodes on one core.

**The fix first broke another.** It connected the loaders from the job's own thread, and connecting starts a thread. So a node that could start only one had none left for the loader, as `a_restore_goes_on_with_the_loaders_that_it_can_start` showed.
Each loader now connects in its own thread again, and tells the job whether to start a further one.

**A longer wait for the last order does not help.** Nine nodes shared one core with 8 to 12 busy loops, and the restore ended with status 4 after about 60 s. A build that repeated the last order for 150 s failed in both of two runs, before it had come to that order. So the time runs out in the first order or in the loaders, while the starved nodes keep changing their map. With two loops the restore took 16 s, and with 18 or more it was refused before it had changed anything. `checks/known/starved-restore.py` is expected to fail.

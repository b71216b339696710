# Bug 115: a node on a clone passed for the successor of one that still ran

The fixes for [bug 7](bug-07-restore-behind-firewall.md) and for [an address that another machine takes](bug-new-address-taken-elsewhere.md) each assumed it away. The README called it a limit, and it had no test.

**How it showed.** A member is out of reach but runs on. A node is started at its address on a clone, and is taken for proof that the member has ended. A plain restore then gives up a healthy cluster's records.
In a failover, a cluster of three or four takes updates while its last two witnesses still serve reads that miss them. There are three kinds of clone, and two are fixed. The third is fixed where the hypervisor helps, and is a stated assumption elsewhere.

## A clone of the disk: fixed

**Cause.** A restore believed a node that held the lock on a member's data directory. A block-for-block copy has the same inode, time of birth and file system id, and a lock of its own.

**No proof from a disk can work.** Take two histories. In one the power fails, and the machine boots from its disk. In the other the disk is copied at that same moment, the original is cut off from everything but its clients, and the copy boots at its address.
The new node, the command and etcd see the same bytes in both. So a restore that goes ahead by itself in the first loses the records in the second.

- Serial numbers were already used, but many virtual disks have none, the machine's can be read only by root, and a clone may be given the same ones.
- A roll call in etcd, which running members answer, would stop the restore only if they reach etcd and are not paused.
- A lease would make the original stop serving, but a cluster is promised to serve without etcd. Its records would be given up all the same.

**Fix.** That proof is taken out, so after a reboot a restore always asks for `--confirm-ended`. The proof had only saved the operator that word, and what it risked was lost data, which is worse.
A restore is an operator's command anyway, so a cluster comes back after a power cut in as many steps as before. The C and Python libraries could not give the word, which was the reason for the proof. They now have `confirm_ended`.

**Test.** `nodes_on_clones_of_the_members_disks_do_not_show_their_end` in `cli/tests/checkpoints/firewalls.rs`. It replaces `nodes_that_have_the_members_data_directories_show_their_end_after_a_reboot`, which required the restore that is now refused.
It has the same scene, and requires the same records once the word has been given.

**Cost.** After a reboot, or when containers have been made anew, every restore of a cluster in etcd takes `--confirm-ended`. A local cluster is not affected. A report has one field fewer, so the protocol's version rose.
`FarlineRestore` has one more, so C programs that use it must be compiled again.

## Machines that were started from one snapshot: fixed

**Cause.** They have the same boot id and network namespace, and often the same name. One that was given the address of another passed for it. A restore did not even compare the names.

**Fix.** The first node on a machine leaves a random mark in `/dev/shm`, or in `/tmp` if it cannot, and a member's `network` depends on that too (`config/src/presence.rs`). A snapshot from before the first node has no mark, so each of its machines draws its own.
The mark can only make two processes differ, so it adds no proof that there was not before. A restore now uses the same rule as a failover, `Member::succeeds`.

**Test.** `nor_is_one_on_another_machine_that_was_started_from_the_same_snapshot`, in the same file. A mount namespace with an empty `/dev/shm` stands for the second machine. No real snapshot was tried.

**Cost.** One link stays in `/dev/shm` until the machine is rebooted. If it is removed, or each node is given a `/dev/shm` of its own, a restart counts as a reboot: a restore asks for the word, and [bug 107](bug-107-reboot-of-the-last-active.md) applies.
So it does for a node that is restarted under another `--machine`, unless its address is a loopback one.

## A copy of a machine with its memory, made after it has run a node: fixed with VMClock, and assumed away without

It has the mark too. Whatever a restarted node could look at, in the kernel or on a disk, has been copied, so the two histories above are again alike, with a crash of the process in place of the power cut.

**Why the operator is not always asked here too.** That would not close it. A copy of a running machine has the member itself in it, with its id, its keys and its records. That one answers as the member, and can be sealed in its place while the original serves on. No successor is involved, and nobody would be asked.
Always asking would help only where the copy has no living member in it. For that, every restart of the last two nodes of a small cluster would wait for an operator, which is [bug 49](bug-49-map-of-two.md) again.
To tell a copy from its original takes the hypervisor. This file once said that Linux passes its generation id on to no program, which newer kernels have made untrue.

**Fix.** VMClock has a counter that changes when a machine is loaded from a snapshot (`config/src/generation.rs`). A node reads it before each turn of its thread, and ends if it has changed. Its agent may serve until that turn, which comes every 25 ms.
Each generation has a mark of its own in `/dev/shm`, so a node that is then started on the copy is no successor. A machine that is merely restored from its snapshot loses its node too, since nothing says that the original is gone.

**Test.** `a_node_ends_when_its_machine_is_copied_and_a_new_one_there_is_no_successor` in `cli/tests/failover/forgetful_store.rs`, with a file in place of the device. No real hypervisor was tried.
The story that was expected to fail, `nor_does_a_node_on_a_copy_of_its_running_machine`, gave the copy the same network as the original, which is now the stated assumption. It is gone, and its twin with another network stays.

**Checked by a tester who did not write it.** Restarts in one boot, a power cut, a partial reboot, a removed mark and clones of the data directories all went as documented. The same tester read the replaced test,
and found that the old one required the very restore that a clone makes unsafe, and that the new one is as strict.

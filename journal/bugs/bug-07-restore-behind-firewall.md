# Bug 7: a plain restore behind a firewall gave up a healthy cluster

Found by the review of 25be620.

**How it showed.** The command ran on a machine whose connections to the nodes were rejected. It cleared the map, and the nodes dropped everything when they next read it.

**Cause.** "Connection refused", as seen from one machine, was taken for proof that a process had ended.

**Fix.** A refusal counts only if at least three nodes answer, and each of them says that it is refused at that address too. Nodes report that in their status.

**Test.** `a_cluster_is_not_taken_for_ended_because_it_refuses_the_machine_of_the_command` in `crates/cli/tests/checkpoints/giving_up.rs`.

**Cost.** If nodes come back at other addresses, a restore takes about a second longer, until they have probed the old ones. One that nobody answers gives up after 30 s. A status has a new field.

**A tester found a sibling.** With `--force`, a command that missed the sequencer cleared the map of a healthy cluster. Healthy nodes never read the store, so none began again, and no new client could connect.
The command now asks the active members first, and refuses if one knows of nothing that holds the cluster up. The test is `a_forced_restore_that_misses_the_sequencer_leaves_the_cluster_its_map`.

**A tester showed that three new nodes were enough to lose everything.** A firewall that rejected them and the command alike passed for the end of every member. Unless some node answers at a
member's address, a restore now clears the map only once it has found a whole checkpoint, which strangers do not have. My first fix left `--force` out of that, as another tester showed. The test is `a_cluster_is_not_taken_for_ended_because_it_refuses_three_strangers`.
If there is no checkpoint, the command now takes 30 s to say so, since nodes may still be starting, and leaves the map.

## Strangers that can read a checkpoint

If those strangers could also read a checkpoint, as on a shared disk, the healthy cluster's map was still cleared. The fixes above had only asked for more refusals, and one firewall can give any number.

**Fix.** A refusal is no longer proof of anything. A member has ended only if another process answers at its address, or if its own machine says so (`crates/admin/src/restore/endings.rs`).

- A cluster in a directory has a list of its processes, whose entries are locked while they run.
- In etcd there is none. So each node holds a socket that is named after its id, which the kernel frees only when the process ends (`crates/config/src/presence.rs`).
  The command looks for it if the member's address is one of its own machine's.

**Tests.** The two `refusals_do_not_pass_…` in `crates/cli/tests/checkpoints/firewalls.rs`. They take the place of the script in `checks/known`, and are stricter, since the members are paused as well.
In the test of the three strangers, the plain restore is now refused sooner, for the members' sake, and the test expects those words.

**Cost.** A restore now takes `--force` if a machine other than the command's is up, but has no node at its old address. That was so already if the machine was off. A node has one more socket. No format changed.

**A tester broke that.** The members ran in a container, and advertised ports that the command's machine forwards. Their addresses were then the command's own, and their sockets were not there, so a plain restore cleared the healthy cluster. A tunnel to etcd did the same, with no firewall.
A member now says in the map which boot and network namespace it runs in, and the command looks for its socket only if those are its own. For the same reason a process at a member's loopback address is its successor only if it has the same machine's name, or the same namespace. The test is `nor_does_a_members_absence_from_a_machine_that_only_forwards_to_it`, which failed before.
That adds a field to each member, so the protocol's version rose. After a reboot, a restore takes `--force` unless the nodes are started at their old addresses.

**That was not enough.** A further tester found that `--force` did not make that test of a successor, and so skipped `--confirm-ended`. It now does, and the same test shows it.
But a node on a second machine still passed for a successor if it had the same address, and that was not loopback, or the same `--machine` too. See [Twins](#twins).

**Not taken as proof.** The members could have answered a roll call in the configuration store, which both sides of the firewall reach. But one that is paused, or that the firewall cuts off from the store too, gives no answer and still has its records.
That would again have taken the lack of a sign for proof.

**Other places that go by refusals.** The failure detector does, to copy a member's shards sooner, but the member leaves the map only once they are copied. Nodes clear a first map whose members refuse them, but only one that has never served.
A salvage gives up only the members that an operator names, and asks for `--confirm-ended` whether they refuse or are silent.

## A forced restore that cannot reach the old cluster

A tester cut five nodes off, started five others, and forced a restore. The old cluster went on serving its workers the old records, and acknowledged updates that the new one never had.
It still did so 20 s after the link had been mended, since a healthy cluster never read the store.

**Fix.** No read or update succeeds without all the witnesses, so one of them that stops is enough. Witnesses that are all paused, or cut off from the store too, hear from nobody. To stop those would take a lease from the store, and a cluster is promised to serve without that.

- So if no witness answers or is known to have ended, even a forced restore is refused, until the operator states with `--confirm-ended` that they have ended. A salvage has the same rule. The C and Python libraries have had that option since [bug 115](bug-115-clone-passes-for-a-successor.md).
- In case that statement is wrong, each witness has a *lookout* (`crates/node/src/lookout.rs`), which reads the store once a second. If the cluster has been given up, it has the node read the store too, and the node then drops everything.
  The lookout has its own thread and connection, and is outside the state machine, so it cannot hold up a swap as polling once did (bug 41).

**Test.** `a_cluster_that_a_forced_restore_cannot_reach_is_spared_or_else_stops_serving`, in the same file. `a_forced_restore_takes_in_the_survivors_of_a_cluster_that_waits` pauses all three witnesses, and so now gives the new option.

**Cost.** A node has one more thread, and a healthy cluster reads the store three times a second, whatever its size. The operator has one more statement to make, when all three of those machines are gone.

## Twins

Found by a tester. Nodes on a second machine had the same etcd and secret, and the same ports of an address that both machines have, such as a Docker bridge's. A plain restore there cleared the healthy cluster's map.

**Cause.** An address, or a machine's name, was taken to mean one machine. Only the kernel that gave a member its port can show, by giving it to another process, that the member has let go of it.

**Fix.** A process at a member's address is its successor only if it runs in the same boot and network namespace. A twin looks just like a node that was started again after a reboot, so both take the operator's word,
`--confirm-ended`, which no longer needs `--force`. Without `--force` it counts only for addresses at which a new node answers. And a member that the command's own machine shows to be running has no successor, whoever answers.

**Tests.** `twins_do_not_pass_for_the_successors_of_members_that_are_seen_to_run` and `nodes_at_the_members_addresses_on_another_machine_or_boot_take_the_operators_word`, in `firewalls.rs`. The first is the script from `checks/known`, with the members paused as well.

**Cost.** After a power cut, or when containers had been made anew, every restore takes `--confirm-ended`. [The next fix](#a-plain-restore-after-a-power-cut) spared that for a while. A local cluster is not affected. No format changed.

**Not taken.** A roll call that the witnesses' lookouts answer would have spared the operator that word. But a cluster that is paused, or cut off from the store, would not have answered, and would have been lost.

**Assumed.** That two running kernels do not have both the same boot id and the same address, as copies of one running virtual machine can. A member keeps 32 bits of its boot id. [Bug 115](bug-115-clone-passes-for-a-successor.md) has narrowed that.

## A plain restore after a power cut

**This fix has been undone**, with its code and its first test, since a clone of a disk could lose data through it ([bug 115](bug-115-clone-passes-for-a-successor.md)). What follows is the account of the time.

The fix for twins caused this, and a review of its cost found it. The most ordinary recovery, with the nodes started again at their addresses with the same `--data`, was refused without `--confirm-ended`.
The C and Python libraries have no such option, and so could not do it at all.

**Cause.** Nothing that outlasts a reboot told a member's successor from a twin.

**Fix.** The data directory does. A node holds its lock for as long as it runs, so whoever has the lock knows that all who had it before have ended. Each node adds its id to an extended attribute of the directory,
which keeps the last 64, and syncs that (`crates/node/src/lineage.rs`). It names the others in its report. A node at a member's address that names the member is its successor, in any boot or namespace.
A member that the command's own machine shows to be running still has none.

- The ids count only in the directory in which they were written. That is known by its inode, its time of birth and its file system's id, and by the serial numbers of the disk and the machine where the node can read them. The device's number is left out, since a reboot may change it.
- They count only on file systems that are known to have one machine at a time. On NFS, a directory's lock does not keep out other machines.
- If the disk is full or has failed, the node logs that and serves. It waits 2 s at most for one that hangs.

**Tests.** `nodes_that_have_the_members_data_directories_show_their_end_after_a_reboot` and `twins_with_copies_of_the_members_data_directories_do_not`, in `firewalls.rs`, where the store is made to name another boot.
Both cases were also run by hand in real network namespaces with one address, the twins beside members that still ran. No real reboot, clone of a disk, or file system other than ext4 was tried.

**Cost.** A node syncs once when it starts. A report has a new field, so the protocol's version rose. A restore after a reboot still takes `--confirm-ended`, and so the command, if a node's directory is new, a copy,
on other hardware, or on a file system that is shared or lacks extended attributes or times of birth. So it does if the member could not record itself, or 64 nodes have had the directory since.

**Not taken.** The ids are not in a node's status, which answers every probe. Nor are they in a file, which would need room on a full disk, and could be left half written.

**Assumed.** That no twin runs on a block-for-block clone of a running member's disk, unless it can see a serial number that differs. Nothing on such a disk tells it from the original after a power cut.

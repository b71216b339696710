# A machine that took the address of one of the last two let them serve stale reads

A tester suspected it from reading the code, and a story then showed it.

**How it showed.** A cluster of three is down to two machines. Those are cut off from the third and from etcd, with a client, and go on serving it reads. An operator gives the address of one of them to a new machine, and adds another.
The third member took over, and acknowledged an update at once. The client beside the two then read the state before that update.

**Cause.** Any other process that answered at a witness's address was taken for proof that the witness had ended (C9). But an address can be given to another machine while the first runs on, with the links that it has.
That was so from the fix of [bug 49](bug-49-map-of-two.md) on if both addresses were taken, and for one address since [one restart is enough](bug-90-slow-members-beside-spares.md#two-waits-in-a-takeover).

**Fix.** Where C9 turns on it, a process proves the end of a member only if it runs in the same network namespace, in the same boot of the same machine (`Member::succeeds`). The kernel would not have given it the port otherwise.
Until then the witness stays in the map, as unsealed if need be, and the process at its address stays out (`node/reconfig/takeover.rs`). `farline status` names the witness and the way out.
Any other member is still forgotten as soon as another process has its address. That is safe, since a map that made cuts is followed only by sealing a witness or on an operator's word.

**Tests.** They are in `protocol/tests/stories/cluster/takeovers.rs`. `a_node_elsewhere_that_takes_the_address_of_one_of_the_last_two_does_not_show_that_it_has_ended` made the stale read before the fix.
Two more stories show the way out after a reboot, and that no operator is needed while either of the two can be sealed. Another covers a true restart of one while the other runs on with a client, which had no story and was right already.
The members in the stories and in the simulator now name a network, as real ones do. The simulator still gives no address to another machine.

**Cost.** Let a cluster of three or four machines lose both of its last two, and let neither come back in the boot and the namespace that it had. Reads go on, but updates now wait for `farline salvage --confirm-ended`, which loses nothing.
That includes two machines that were rebooted, and two containers that were made anew. Before, they came back with no operator. If only one machine was active, one reboot is enough. That wait is [bug 107](bug-107-reboot-of-the-last-active.md). If only one of the two is replaced so, it takes one more change of map. No format changed.

**What was not taken.** The machine's name would have spared the operator after a reboot. But a replacement is often given the name together with the address, and then looks just like a machine that was rebooted.

**What is left.** A copy of a running machine, with its memory, name and address, still passes for that machine. That is [bug 115](bug-115-clone-passes-for-a-successor.md).

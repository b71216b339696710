# A node behind a forwarded port passed for the successor of a witness that still ran

A tester found it, in an attempt to break [the fix for an address that another machine takes](bug-new-address-taken-elsewhere.md).

**How it showed.** The last two of a cluster of three hang. A new node on the machine of one listens on another port and advertises the same address, which is forwarded to it. With two more machines, the cluster acknowledged an update.
The two then woke, cut off with a client, and served it the state before that update, in five runs of six.

**Cause.** A process in the same network namespace and boot was taken to have the member's very port. But a member names only the address that it advertises, and two living processes can share that.

**Fix.** A node claims the address that it advertises, with a socket that is named after that and has no file (`Presence::claim`). The kernel gives the name to one process in a namespace at a time.
A node that cannot get it within 5 s warns, and names no network, so it proves the end of nobody.

**Test.** `a_node_that_advertises_the_address_of_one_that_runs_beside_it_is_not_its_successor` in `cli/tests/checkpoints/firewalls.rs`.

**Cost.** Such a node starts 5 s later. To count as a successor it must be restarted once the old one has ended, and where its own end has to be proven, that takes `--confirm-ended`. No format changed.

**What was not taken.** Members could name the address that they listen on. That changes the protocol, and a true successor behind a proxy would not count if it listened on another port.

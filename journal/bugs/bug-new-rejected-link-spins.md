# A link that a firewall rejected kept a core busy

**How it showed.** A node that was waiting to join spun its main thread for seconds behind nft's plain `reject`. A tester saw it twice.
Any process with links could do it, a worker too. No answer was wrong.

**Cause.** `strace` showed `ppoll` returning `POLLERR` at once, and `recv` then returning `EAGAIN`. If the ICMP message arrives while `connect` still
holds the socket, as it does from the same machine, Linux puts it in the socket's error queue and goes on connecting. An ordinary read does not empty that queue.

**Fix.** A read that finds nothing also takes a message from the error queue (`transport/connection.rs`). The link then ends or connects just as it did before.
Breaking it at once was not taken, since a refusal counts as a sign that a node has ended, and a firewall should give no more of those than it does.

**Test.** `a_link_that_is_rejected_waits_without_spinning`. Without the fix it used 2.03 s of processor time in 2.03 s. It needs `nft` and a network namespace, and says so if it is skipped.

**Cost.** One more system call for a read that finds nothing.

# Bug 58: another user of the machine could get in without the secret

**How it showed.** After a node had ended, another user listened on its port, passed the other nodes' handshake on to a live node, and read and
dropped a table. Under TLS, such connections were kept without limit. The review of 25be620 found it.

**Cause.** A proof did not say whom the caller meant to call, and a link counted as admitted before TLS had finished.

**Fix.** Both proofs cover the called address, which the agent takes to be the one that it advertises. TLS's handshake is finished by the acceptor,
within its limits on time and number. A caller whose check fails says whether the secret, the cluster or the address differs.

The address alone was not enough. The user could accept a call, free the port, and pass the call on to the node that is restarted there. So the
agent's proof also covers for how long it has been listening. If the call is older than that, the caller withdraws and calls again, and loses no frame.
Covering the caller's own address would have been simpler, but would shut out every client behind a proxy or a translated address.

**Tests.** `crates/transport/tests/transport/strangers.rs`. The proxy of the transport's tests now has the secret and makes each proof anew, since
those tests reach one agent at two addresses.

**Cost.** Version 8 of the fabric. A node answers only to its advertised address, also without TLS. A link to a node that has only just started may
take a second handshake. One thread now does all of a node's TLS handshakes. Speed was not measured.

**A flaw in the first fix.** A second handshake began only when the link's owner next sent something. `only_a_pressing_request_leaves_between_sweeps_and_only_after_a_gap` failed for that
in 24 of 30 runs. The link now sends its new hello at once.

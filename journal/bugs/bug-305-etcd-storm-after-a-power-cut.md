# Bug 305: after a power cut, the nodes keep etcd too busy to serve

The random walk found it, with eight machines on one core, in 1839ed06 too. The suspected cause is that each request that is given
up costs a new handshake of TLS, with no pause between them. It is open, and has no test.

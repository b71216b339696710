# Bug 160: whoever saw the traffic between machines could read and write every record

The manual admitted it, and a model that listed the known bugs of 1839ed06 counted it as a security hole. TLS was off unless
`FARLINE_TLS=on` was set, so a proxy without the secret saw a record's bytes, and could have changed them.

Now a cluster whose map is in etcd uses TLS unless it is switched off. A cluster in a directory is on one machine, and stays
plain. The name decides, so a client and a node agree before they meet, and nothing on the way can talk either out of it.
To decide for each link by its address was not chosen: a node behind a tunnel advertises a loopback address too.

`the_network_between_machines_sees_no_record_unless_tls_is_switched_off` shows it, and fails without the fix. The audit's
scenarios now run under TLS, and the one that had TLS runs without.

## Cost

These are three runs of `farline bench moves` on five nodes of one machine with 32 cores, with TLS off and on in turn.

| | Off | On |
| --- | --- | --- |
| Million moves a second | 3.00, 2.37, 2.54 | 2.56, 2.11, 2.20 |
| Processor time for a move and its reads, µs | 7.8, 8.7, 8.4 | 9.2, 10.1, 9.9 |
| Million moves a second on the shared route | 1.78, 1.52, 1.71 | 1.58, 1.59, 1.54 |
| Bytes on the wire for a move on the shared route | 554, 555, 553 | 1,018, 1,017, 1,014 |

So TLS takes about 18% more processor time. On the shared route, which workers beside a node take, it also takes 1.8 times
the bytes, because nothing is packed under TLS. That will matter more than the processor where the network is the limit. It was
not measured on separate machines. Each new link also takes one more round trip.

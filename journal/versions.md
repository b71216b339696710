# Versions that cannot be forgotten

An outside review found that messages had changed shape while the handshake's version stayed at 4. Postcard carries
no names, so two such builds would have misread each other without an error. The register's value had no version at all.

| option | verdict |
| --- | --- |
| Compare git commits | Nothing to forget, but a change to a comment would need the whole cluster to be restarted. |
| Pin the bytes of sample messages | A new variant has no sample, so the likeliest change goes unseen. |
| Derive a schema on every type (`postcard-schema`) | It puts a second derive on every type in the code that ships. Not tried. |
| Trace the types in a test (`serde-reflection`) | Chosen. It follows the encoding that ships, and a new enum fails the test until it is traced. |

Tracing has two costs. The tracer makes values up, so the test switches off the checks that run when a map is decoded.
And it tells types apart by name, so one of the two `Result`s in the messages has been given a name of its own.

The test failed for each of four planted changes: a new variant deep in an answer, a narrower float, two swapped
words in an inbox's heading, and a moved bit boundary in the lock word. It passed for a changed comment. It cannot
see a change of meaning that keeps every shape, or a new hand-written layout that has no sample.

The register's value moved down into a field, `registered`, beside the versions. With the versions merely added, builds
from before them would have ignored the new fields, and joined the cluster or replaced its map.

A node ends when the first value that it finds is of another version. One that finds such a value later only logs it,
since it may hold records.

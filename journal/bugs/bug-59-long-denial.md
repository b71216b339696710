# Bug 59: a stranger could fill every node's memory and log

**How it showed.** Another user listened on a dead node's port, and answered each call with a denial of 32 MiB. The nodes kept and logged every one.
The review of 25be620 found it.

**Cause.** The reply to a hello could be as long as any frame, and its text was taken as it was.

**Fix.** A reply of more than 256 bytes is refused by its header. Every text from a peer is cut at 512 bytes and escaped. Two siblings went with it.
A reply that dribbled in kept a call waiting for ever, and now has the 3 s of a silent one. And 4,096 made-up denials kept all later ones out of the log for good:
now 256 are logged, and the count starts again an hour after the last of them.

**Tests.** The last three in `crates/transport/tests/transport/strangers.rs`. The hour is not tested.

**Cost.** None that is known.

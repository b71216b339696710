# Bug 324: after a salvage, connecting took a trip for each message of names

A tester (a model) of [bug 17's fix](bug-17-rescued-names.md) found that 3 million names took 14 s at a round trip of 0.4 s.

**Cause.** A client asked for the next message only when it had the last.

**Fix.** It asks the first member that has sent it names for up to 64 messages at once, which is 8 million names. A member that has
sent none is asked for one message, so that a slow link does not carry everything several times.

**Test.** The story `a_distant_client_gets_several_messages_of_names_in_one_trip`, with five messages. The tester's case was not run again.

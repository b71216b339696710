# Bug 100, still open: two machines that can open no connection still have healthy members set aside

A tester found it, in trying to break the fixes to [the relays' knocks](bug-new-machines-open-no-connections.md) and to [a client's first complaint](bug-new-first-complaint-names-one.md). Those made it rarer, and did not end it.

**How it shows.** Two machines of five can open no connection, while their open ones work, and a client starts on each. In four runs of five of the audit's `open-no-connections`, a healthy member was set aside, and once two at a time.
With the fault held for 20 s it happened in three runs of five, with 9 to 13 maps, and with 95% of the calls failing in three of four. Without the fault the map did not change.
No answer was wrong, and no healthy member was replaced. The clients on healthy machines waited for 2.2 s at most.

**Cause, as far as it has been traced.** The first complaint does name every member, and the faulty node steps aside. But it comes back within seconds, since its own old links work.
Within 0.7 s its machine then reports one member alone. That looks like a single link that is down, and the healthy end gives way.
Why only one is named is not known. The clients may by then reach the others through call-backs.

**Test.** That scenario is expected to fail.

**No fix has been tried**, for lack of time. The node knows that it can open no link, since none of its controls is answered. It could hold its clients' complaints back while that is so, or not come back until it can.

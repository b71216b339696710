# Bug 376: the label `machine` was escaped twice

A tester (a model) found it in 3f631199. The encoder of metrics has escaped labels itself since its release 0.25.2, and the node still did so too.

**Fix.** The node's own escaping has gone. No other label had any.

**Test.** `a_machines_name_is_escaped_once`, which would also notice an encoder that stopped escaping.

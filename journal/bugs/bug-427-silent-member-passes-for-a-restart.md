# Bug 427: a reboot beside a silent machine passed for a restart of etcd

Found by a tester, in a recorded run.

**How it showed.** One machine of three rebooted while another was paused. When all were back, everything still waited for `farline repair --confirm-ended`.

**Cause.** Only the members of etcd that answered within 3 s were counted, and the silent one's later answer took nothing back.

**Fix.** Such a break is [withdrawn](../false-breaks.md) when the late answers outvote it, and the node then ends the doubt. That also covers a look at which only new members answer.

**Test.** `a_restart_beside_a_silent_member_is_a_break_only_until_that_answers` has a real etcd, and `a_doubt_ends_when_its_break_is_withdrawn_and_not_otherwise` the nodes.

**Cost.** While a break may still be withdrawn, a check waits 0.1 s for silent members.

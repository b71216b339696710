# Bug 504: `farline secret` gave up on an etcd that was just starting

Found by a tester whose scripts start etcd and then make the secret at once. It came of P22, and was never released.

**How it showed.** In 5 starts of 16 no permit was written, so the nodes founded nothing until `restore --empty`. The command had said so.

**Fix.** It tries for 10 s. **Test.** `secret_waits_for_an_etcd_that_is_just_starting`.

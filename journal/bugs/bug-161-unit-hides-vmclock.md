# Bug 161: the systemd unit hid the device that tells a copied machine

A model that read 1839ed06 found it.

**How it showed.** It was not run. `PrivateDevices=yes` gives the node a `/dev` without `vmclock0`, so the guard of [bug 115](bug-115-clone-passes-for-a-successor.md) found no device, and said nothing.

**Fix.** The unit closes all devices but that one instead, and a udev rule lets the node's group read it.

**Test.** `the_nodes_unit_can_read_the_device_that_tells_a_copied_machine` in `cli/tests/start.rs` reads the two files. No systemd and no hypervisor were run.

**Cost.** The names of the other devices are visible to the node, though it cannot open them.

**What no store can fix.** Without the hypervisor's word, a copy that was made with its memory has every byte that the original has, its keys and its random state too. Take one history in which the original is cut off and the copy takes its place, and one in which no copy was made.
The other members get the same messages in both. So they count the copy as the member, while the original still answers the clients that reach it.

The lease of [bug 162](bug-162-given-up-witnesses-serve-old-records.md) does not help, since the copy renews it or grants it in the original's place. To outvote one process that says two things, while two more may crash, would take more than the three holders that are promised.

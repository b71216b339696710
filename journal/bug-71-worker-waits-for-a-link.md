# Bug 71: a worker waits for as long as a link is down

Found by the review of 25be620. **One of its cases is fixed, and the others are open.**

**Fixed: a worker whose machine once had a node never complained.** After the node beside it had been drained, a worker waited for a dead link for as long as that was down, where one that was started later went on
after 1.4 s. A client that had ever seen a member on its machine told no witness, since that member might stand aside for the same link. It now calls that node first, and tells a witness if the call is refused, since the node has then
ended (`client/rpcs.rs`). The story `a_client_whose_machine_once_had_a_member_complains_too` shows it. It costs one more call for each complaint.

Counting a client as apart after 2 s with no member was tried first, and failed `the_ends_of_a_link_that_is_down_do_not_take_turns`: a node that is cut off from a witness stays out of the map for longer than that.

**Open.** A worker that misses two nodes, or one that cannot be spared, still waits. The remedy is to reach those through another node's relay, and has not been tried. RPCs never go through a relay, so it
needs those too. The tests are in `checks/known`.

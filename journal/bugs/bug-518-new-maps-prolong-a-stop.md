# Bug 518: new maps prolonged the stop of a command that had died

**Found** by running the suite beside busy loops, at `a657b990`.

**How it showed.** `a_stop_whose_command_is_killed_ends_no_node_and_can_be_run_again` once found updates refused for over 12 s, where the manual says 6. That run left no log of its nodes, so the cause was read from the code, and then shown in a story.

**Cause.** The sequencer began to count the lease anew under each map. So while members stepped aside or came back at least every 6 s, updates were refused without end.

**Fix.** A node that stays the sequencer counts on. Only the time in which it made cuts counts, so a long change of map takes nothing from a living command. Another sequencer still begins anew, and so does one after an epoch that never opened.

**Test.** The story `new_maps_neither_prolong_the_stop_of_a_silent_command_nor_end_that_of_a_living_one`. Without the fix the stop still stood after 18 s.

**Cost.** None. No message or format has changed.

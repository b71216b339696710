# `farline load` went on after a long pause, if that fell while it read its file

It then wrote over an update made meanwhile, and exited 0. The review of 25be620 suspected this, and a tester showed it.

Each piece of the file was handed over anew. Now the whole load is handed over once, through `Client::load_part`. Another thread
reads the file while the client is polled, so a slow disk is no pause. That costs a copy of each piece, and lets reading overlap
with sending. Neither was measured.

The test is `a_load_that_is_paused_while_it_reads_its_file_stops_there`.

# `load_scattered` could keep the earlier of two records with one id

The review of 25be620 suspected this, and a tester showed it. A load has four updates in flight, in no order, so if the first had
to wait for a lock, it overwrote the later ones. Rust, Python and C were alike.

An update of a load now waits until none in flight has any of its ids. Loads whose ids ascend cost one more pass over the ids.
Others cost a sort of each update's ids, and go one update at a time while ids repeat. That was not measured.

The test is `the_last_of_a_repeated_id_wins_though_an_earlier_one_waits_for_a_lock`.

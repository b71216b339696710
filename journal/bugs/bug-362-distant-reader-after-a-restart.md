# Bug 362: a distant reader waits for over 5 s after the sequencer's node restarts

A tester (a model) found it, with a round trip of 0.66 s on full cores. The read waited for 5.4 to 6.3 s in seven restarts of seven. On idle
cores it waited for 4.3 s at that distance, and for 5.7 s at 0.9 s. With no fault those reads take 1.4 and 2.8 s.

**Open.** The cause has not been traced, and no fix has been tried. The wait is about six round trips, so it may just be those of a new link
and a new map, one after another. `checks/known/distant-client-after-a-restart.py` shows it.

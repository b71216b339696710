# Bug 475: the store remembers only 32 clusters

Found by two testers of acc21263, on real processes. It is open, and loses nothing.

**How it showed.** A machine that was off for 33 starts of its cluster stays out until its log is emptied. A snapshot of etcd from 34 starts ago counts as a rival, so that new clients get no answer until `repair --keep`.

**Cause.** Each start from the logs founds a cluster, and `ANCESTORS_MAX` cuts the list of those given up. The receipt has the whole line, but a node outside the map has only the store.

**Not tried.** A larger limit only moves it. The map could name its line's first cluster, so that anything older of that line counts as an ancestor, and the label decides the rest.

**Test.** `a_machine_that_has_been_away_for_many_lives_joins_again` is expected to fail.

# Bug 211: a distant client's small read of hot records starved

A model that tested 1839ed06 found it. A client 150 ms away took 12 to 30 s to read 40 counters that changed in every cut.

**Cause.** The first trip leaves out the links, so the way back began a whole trip later, 300 versions further on. The round gave
up after 2.4 s. A read of up to 64 records then began again in the same way, without limit.

**Fix.** A short read has its state pinned after a try of over six trips, or after three tries of any kind. All such reads of a
round share one pin. And a client that has had a long way back fetches the links in its first trips for the next minute.

Pinning alone would leave every such read at over 2 s, and each pin uses up room that exports need. Links alone do not help a read
whose state lasts less than a trip. Neither was built alone.

**Test.** The story `a_short_read_of_hot_records_ends_in_time_and_the_next_is_quick` starved before. The tester's script now finds
2.9 s for the longest of 25 reads.

**Cost.** Such a client fetches one more word for each record, and its first read of hot records may still take about 3 s.

## From further away

A tester (a model) found that the first read still took 5 to 8 s from 0.3 s away or more. It spent six trips and 1.25 s on a way back
that it could not finish.

**Fix.** The first request that follows the links shows how many cuts are left, and how long a trip takes. If the rest would outlast
the round's patience, the round ends at once. A read of few records then [has its slots pinned](bug-301-far-reader-ends-an-export.md). A larger one
tries again with the links. More hops for each request were not taken: an agent would walk thousands of versions of each record, and
that fails all the same where the recent ring comes round within a trip.

**Test.** The story `a_first_read_of_hot_records_takes_a_few_trips_however_long_those_are`. With the tester's script at 0.4 s, the
longest read fell from 5.3 s to 2.2. It is 0.8 s at 0.15 s, and 3.3 s at 0.6 s, with the opening of the connections.

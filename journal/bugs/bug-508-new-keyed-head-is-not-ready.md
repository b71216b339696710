# Bug 508: acc21263 did not see a keyed table that this release had created

A tester (a model) found it in the fix of bug 441, before any release had that. After the way back with `stop --checkpoint`, the table was "no table".

**Cause.** A head with a mark needs no `ready`, so nobody set it, though the head still said format 1.

**Fix.** The creator sets it after its one order, and ends with `Partial` if it cannot. Whoever opens a head that lacks it sets it first.
So no key goes into a table that is not ready, and to acc21263 one without it is a creation that was cut short.

**Left.** A healthy keyed table that a user of acc21263 has named `damaged-in-salvage-…` still does not open, since only its name marks a damaged copy. The changelog says so.

**Test.** `a_head_is_ready_before_anybody_can_insert_a_key`.

**Cost.** One update for a creation, and one read for each opening, as in acc21263.

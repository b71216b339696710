# Bug 521, open: transactions starve beside far members

Found by a tester of the changes to waiting.

**How it showed.** Seven members of 17 were 220 ms of round trip from the rest, and the map never changed. Six clients fought over 12 records.
Transactions of two records waited for over 5 s in 8 of 14 spells of 20 s, and for up to 20.7 s. Plain updates took at most 3.3 s. With five far members, two spells of four had 5.9 s.
The release `acc21263` did it in four spells of six, with up to 10.4 s.

**Cause.** It has not been traced. A guess is that one try takes longer there than the 0.8 s of a turn.

**Fix.** None was tried, for want of time.

**Test.** `checks/known/transactions-beside-far-members.py` is a shortened form of the tester's script. It showed 7.1 s in its one run. An earlier form, with no conditions and no clients beside nodes, showed only 3.6 s.

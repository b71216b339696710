# Bug 332: a table's last snapshot can still end as its records move

A model that tested e279908a found it.
The cause is in `node/recovery/carrying.rs`, which gives up after eight trips. Pins of single slots lengthen a chain beyond that, and
a dropped table makes every trip fail. And after a crash, reads go to the rebuilt replica, which alone has carried nothing.
The causes come from reading the code. It is open, and these three cases have no test.

# Bug 169: a machine whose clock said 1970 could not use etcd

A model that tested 1839ed06 found it.

**How it showed.** Commands failed with "certificate not valid yet".

**Cause.** The certificates had the library's default, and were valid from 1975.

**Fix.** They are valid from the first day of 1970. A member gets new ones at each start, under the same authority, so an upgrade needs no step. It costs nothing.

**Test.** `a_machine_whose_clock_says_1970_can_use_etcd` in `cli/tests/start/names.rs`.

# Bug 435: timers began a recovery's reading again

Found by a tester of disks.

**How it showed.** A disk that gave 8 MB a second read 643 MiB of a log of 56 MiB, and nothing was served. Two disks with a bad sector each read 3.9 GB, and were never both done.

**Cause.** A survey was dropped if nobody had asked for 3 s, which one slow step outlasted. It was also dropped a second after any failed read.

**Fix.** A reading begins again only if the files have changed, or if a frame that was refused can be read now. Only that frame is tried, once a second. Both scenes came back in 9 s.

**Test.** The two stories in `coming_back/reading.rs`.

**Cost.** A survey stays in memory until the log is next written.

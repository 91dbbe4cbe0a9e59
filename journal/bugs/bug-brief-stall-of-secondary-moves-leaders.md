# A secondary data directory that stalled for 3 s moved all leaders

**Found by** a model that wrote the support for several data directories, reading its timeout.

**Cause.** A probe without progress for 3 s counted as a failed disk, which is a forced stepdown. That timeout is short because the WAL fills while the flush hangs, but it applied at any load.

**Fix.** It applies only while the unflushed backlog exceeds a quarter of its bound. Otherwise the timeout is 10 s.

**Cost.** On a lightly loaded node, reads from a hung secondary wait up to 7 s longer for another leader.

**Test.** `TestBriefStallOfASecondaryIsNoFailureWithoutABacklog`. The change was not run on real processes.

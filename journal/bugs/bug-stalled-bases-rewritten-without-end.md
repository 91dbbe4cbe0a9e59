# Groups without a quorum rewrote their bases without end

**Found by** the simulator's bound on the WAL, once a change to the WAL's files had shifted the timing of a directed test. The same loop ran in that test without the change, below the bound.

**Cause.** A base repeats the uncommitted entries, which therefore stretch the WAL's target. The size of a base's state is its record less those entries, whose size in memory is a little larger.
With three entries and few producers the result was 0, which means that there is no base, and the entries were not counted. Each round of bases then made the next one due: 35 MB/s on a node without appends.

**Fix.** The size is at least 1.

**Test.** `TestLinkThatTakesSecondsPerFrameChangesNoLeader`, which catches it only when a replay would exceed four times the memory limit.

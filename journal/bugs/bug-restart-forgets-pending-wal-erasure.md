# An erased value stayed in the WAL if its topic was purged before a restart

**Found by** a model that had not written the code, testing the operator's tools.

**How it showed.** Within an eighth of `max.compaction.lag.ms` after a write, the topic was purged and a node restarted. Its WAL kept the value beyond the deadline.

**Cause.** The time of the next round of erasure was only in memory, and after a start only a replica with a deadline requested one.

**Fix.** Each WAL write ends with the delay until the next round, as long as one is pending or running, and a start takes it from the last write. It is the body of a record that earlier releases skip.

**Rejected.** A round at every start would slow the catch-up of nodes that have no such topic. A marker file would put a directory sync before an append.

**Cost.** Up to 10 bytes per write on a node with such a topic. The time for which the node is stopped adds to the delay.

**Test.** The variant `purge and restart` of `TestWALMeetsTheErasureDeadline`.

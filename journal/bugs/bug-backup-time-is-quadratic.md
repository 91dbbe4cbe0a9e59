# A backup and a verification took quadratic time

**Status:** fixed.

**Found by:** a model that had not written the code, testing limits.

**Symptom:** A backup of 10,000 empty partitions took over 25 times as long as one of 1,000.

**Cause:** Both commands describe each partition in turn. For that, each member built a whole report, which visits all of its replicas and pauses after every 1,024.

**Fix:** The description of one partition asks only for its replicas. A node of 0.5.0 ignores that member of the request, and sends the whole report.

**Measured,** once, on three nodes that shared three cores: 1,007 partitions in 1.8 s, and 10,007 in 15.8 s. Appends had a p99 of 64 ms during the second. `cluster verify` uses the same call, and was not timed.

**Cost:** None.

**Test:** `TestReportOfOneGroupVisitsNoOtherReplica`.

# A returning node crashed near the end of its catch-up

**Found by.** A run on 12 servers at 300,000 appends/s, on a0bec4e1. One of the four returning servers ended with `index out of range [103] with length 103`. Its loop was late by about 100 ms, and its flush had a backlog.
No record was lost.

**Cause.** Near the end of a backfill, the node flushes its largest replicas until the rest is small. It added up their sizes, and then subtracted each one's size just before its flush.
But one flush also starts the queued writes of other replicas, whose sizes then shrink. The sum never reached its bound, and the loop ran past the list. That follows from the code; the crash was not repeated with processes.

**Fix.** The replicas are selected before the first flush.

**Test.** `TestEarlyFlushSurvivesAFlushThatTakesOtherReplicasBatches`.

# The retry of an append whose loss left no record is acknowledged

**Found by.** A model that searched the journal for limits without a test.

**How it showed.** In a test, a leader gave up a gap at cluster version 2. After finalization and a compaction, the retry of a named append in that
gap was acknowledged and not written. Release 0.3.0 gives up a gap in the same way at version 3.

**Cause.** That recovery commits no entry, and after the compaction the lost offset looks like any other that was compacted away.
[The earlier fix](bug-retry-of-lost-append.md) refuses such a retry only below a recorded recovery, or from version 2 if the group went straight to version 4.

**Open.** The state and the log are the same with and without the loss. The remaining choice is to refuse, in every upgraded cluster, each named
retry from before finalization whose record was compacted. That is done for an upgrade from version 2, but not from version 3.

**Test.** `TestAppendLostWithoutARecordIsNotAcknowledgedAfterCompaction`, an expected failure.

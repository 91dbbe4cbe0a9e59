# The retry of an append whose loss left no record is acknowledged

**Found by.** A model that searched the journal for limits without a test.

**How it showed.** In a test, a leader gave up a gap at cluster version 2. After finalization and a compaction, the retry of a named append in that
gap was acknowledged and not written. Release 0.3.0 gives up a gap in the same way at version 3.

**Cause.** That recovery commits no entry, and after the compaction the lost offset looks like any other that was compacted away.
[The earlier fix](bug-retry-of-lost-append.md) refuses such a retry only below a recorded recovery, or from version 2 if the group went straight to version 4.

**Open.** The state and the log are the same with and without the loss. The remaining choice is to refuse, in every upgraded cluster, each named
retry from before finalization whose record was compacted. That is done for an upgrade from version 2, but not from version 3.

**Failed attempt.** Version 3 was treated like version 2, and the test passed. But then every cluster that 0.3.0 has run refuses the true retry of an append that compaction
has replaced, with or without a recovery, and the client sends an old value again with a new sequence. That is a wrong result in plain use, where the loss needs a
recovery and a retry that outlasts it. `TestRestoreOfAVersion3BackupImpliesNoLoss` failed too, and the change was undone.

**Not built.** The log could be searched for a later record with the retry's key, which would make the acknowledgement harmless. It decides nothing if there is none and
tombstones have been purged, a lookup by name has no key, and each true retry of that kind would wait for a search of up to the whole log.

**Test.** `TestAppendLostWithoutARecordIsNotAcknowledgedAfterCompaction`, an expected failure.

# A recovery from freshly backfilled segments forgot named producers

**Found by** the model that fixed [forgotten sequences](bug-recovery-forgets-sequences.md), which listed it as a limit.

**Symptom.** If every WAL was lost within 30 s of a backfill, a recovery from that replica wrote a named producer's retry again.

**Cause.** Only the flush's sync saves the file `named-producers`. A backfill syncs its segments itself.

**Fix.** A replica that gets a gap starts one sync at its next tick, unless the file is current.

**Cost.** One sync per backfill in a group with named producers. A backfill that finishes before this sync still leaves a window of that length.

**Test.** `TestRecoveryFromBackfilledSegmentsKeepsNamedProducers`.

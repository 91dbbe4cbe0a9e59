# A recovery forgets sequences that the log holds

**Found by:** a model that had not written the code, reproducing the limits that the journal and the documents admitted.

**Symptom:** After `group recover`, retries were written twice: at cluster version 2 with a damaged WAL, after the loss
of a producer file, and for a named producer that no WAL held.

**Cause:** The scan of the segments was off at version 2, and did not run for lost files. Segments hold no names.

**Fix:** Partial. The scan runs at every version, and covers the whole log if producer files are lost. It keeps at least
the newest 100,000 producers. A group that keeps its leader commits each scanned producer that is newer than its
surviving record, before it gives up the files.

Named producers remain open: nothing that survives says who wrote a batch, and adding that to blocks was not tried.
Neither was a retry that is older than five lost appends.

**Cost:** Such a recovery reads the whole log. A scanned producer has no owner until its next append, and 0.2.0 refuses
it after a rollback.

**Test:** `TestRecoveryFromSegmentsKeepsSequencesBeforeFinalization`, `TestRecoveryRebuildsLostProducerFilesFromTheLog`,
`TestRepairUnderALeaderRebuildsLostProducerFiles`. Expected failures: `TestRecoveryFromSegmentsKeepsNamedProducers`,
`TestRecoveryKeepsANamedAppendThatPrecedesFiveLostOnes`.

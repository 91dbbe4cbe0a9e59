# A salvage joins an abandoned replica to its successor (partly fixed)

**Found by:** a model that had not written the code, testing the fixes for damaged WALs.

**Symptom:** An abandoned node had returned and was rebuilt, and its WAL writes of the tombstone and the new base were damaged. A second recovery filled
the source's gap with a displaced record, named no loss, and acknowledged retries of absent records. Release 0.3.0 does so only if that copy is the source.

**Cause:** The salvage continues the old replica's entries with the new one's. [Two](bug-second-recovery-misreads-copy-without-base.md)
[fixes](bug-salvage-reports-uncommitted-tail-as-committed.md) took the later entries as proof for the whole copy.

**Fix:** A donor that skips into a later generation counts as one of the earlier generation, and shares no offset that the recovery has reused.

**Failed attempts:** Ignoring the skipped entries' term for a copy with term starts missed the case with an election after the rebuild.
Another model showed that taking the term just before the skip missed an abandoned log that is longer than its successor.

**Cost:** That donor's later records fill no gap, and are named as lost.

**Still open:** As the source, such a copy keeps the abandoned records. No fix was tried; the salvage would have to discard its state when it skips into a later generation.

**Tests:** `TestCopyThatJoinsTwoGenerationsSharesNoReusedOffset`. `TestSalvageDropsTheEntriesOfAnEarlierGeneration` is an expected failure.

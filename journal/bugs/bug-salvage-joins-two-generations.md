# A salvage joins an abandoned replica to its successor

**Found by:** a model that had not written the code, testing the fixes for damaged WALs.

**Symptom:** An abandoned node had returned and was rebuilt, and its WAL writes of the tombstone and the new base were damaged. A second recovery filled
the source's gap with a displaced record, named no loss, and acknowledged retries of absent records. Release 0.3.0 does so only if that copy is the source.

**Cause:** The salvage continues the old replica's entries with the new one's. [Two](bug-second-recovery-misreads-copy-without-base.md)
[fixes](bug-salvage-reports-uncommitted-tail-as-committed.md) took the later entries as proof for the whole copy.

**Fix:** A replica never leaves its generation, so the salvage starts an empty replica at the first record of a later one. The exception is the leader's entry
that directly follows the whole log, which only a recovery's source saves. A later base takes over the earlier batches that its terms confirm.
The catalog cannot pass a gap: it keeps the earlier replica, and the plan says that the source predates a recovery.
A donor of an older release that skips into a later generation counts as one of the earlier generation.

**Failed attempts:** Three rules for comparing the joined copy missed, in turn, an election after the rebuild, an abandoned log that is longer than its successor,
and the copy as the source. Keeping the entries whose terms the successor names failed in a model: the first recovery may have skipped them and reused their offsets.

**Cost:** If a recovery's source loses the writes of both its base and its leader's entry, its earlier records that no segment or later base holds are named as lost.

**Open:** Two recoveries that know nothing of each other can [reach the same generation](bug-salvage-joins-independent-recoveries.md).

**Later fix:** In a WAL of release 0.3.0, which names no previous terms, a later election at exactly the abandoned log's next index passed for the exception.
A recovery's source keeps its store and a rebuilt replica does not, so another store now rules the exception out: `TestSalvageOfARebuiltReplicaInAnOldWALKeepsNoAbandonedRecord`.

**Tests:** `TestRepeatedRecoveriesFromDamagedWALs`, `TestSalvageOfARebuiltReplicaKeepsNoAbandonedRecord`, `TestSalvageDropsTheEntriesOfAnEarlierGeneration`,
`TestRecoveryFromAnAbandonedCatalogNamesTheEarlierRecovery`, `TestCopyThatJoinsTwoGenerationsSharesNoReusedOffset`.

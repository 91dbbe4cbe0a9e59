# A source without a base takes records of an abandoned generation

**Found by:** a model that had not written the code, testing the fixes for damaged WALs. Release 0.3.0 shows it too.

**Symptom:** For a second recovery, the node that the first had abandoned was started, and the source's base was damaged. Retries of the abandoned appends
were acknowledged at the offsets of other records. With a gap in the source, an abandoned record replaced an acknowledged one.

**Cause:** Without its base, the source has no term starts, so `FindSharedEnd` does not know from which offset the recovery has reused offsets.

**Fix:** A copy of another generation shares only committed records, below an offset that provably precedes the later generation.
A model of repeated recoveries showed the same mistake in four more places:

- a donor without a base, whose recovery the source had missed;
- a recovered log that lacked the start of the previous generation, which a recovery now inserts;
- a recovered log without any earlier term start;
- an uncommitted record that matched a term start which a recovery had recorded too late.

**Failed attempt:** Taking equal terms at an index as proof. A recovery can skip that entry and reuse its offsets.

**Cost:** Records from before the first recovery that only an abandoned copy holds are named as lost if the source does not know where that recovery began.

**Tests:** `TestSourceWithoutABaseSharesNoReusedOffset`, `TestCopyWithoutABaseSharesNoOffsetOfARecoveryThatTheSourceMissed`,
`TestThirdRecoveryTakesNoRecordThatTheFirstAbandoned`, `TestEarlierGenerationSharesNoUncommittedRecord`, `TestRepeatedRecoveriesFromDamagedWALs`.

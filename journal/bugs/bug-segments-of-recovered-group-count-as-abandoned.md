# The segments of a recovered or restored group count as abandoned

**Found by:** a model that had not written the code, testing recoveries. Two of the three cases were regressions from
[the fix that reads the term of segments](bug-recovery-ignores-term-of-segments.md); release 0.3.0 has the third.

**Symptom:** After an earlier recovery or a restore, a survivor without a WAL filled no gap, and lost to a lagging copy. Intact acknowledged records were given up.

**Cause:** Such a copy places the term of its last batch at an arbitrary index. The plan compared the source's term at that index, and took a difference for an
independent recovery. A damaged last span also left the term unknown.

**Fix:** A stored term matches if the source has that term anywhere, or may have lost its start. The last readable batch supplies the term.
With lost WALs, damaged segments and restores in the property test, it showed more faults, which are fixed too:

- Replaced silently: committed segments by a deposed leader's records of a later term; segments by assumed WAL batches after a gap;
  and segments by an abandoned replica's uncommitted batch, which a term start that was recorded too late seemed to confirm.
- Named as lost: a restored replica without its first election; segments above the last intact commit index; a term start with the offset 0 of a
  replay without a base; a donor that skips into an older generation; and a deposed leader's tail that counted as an independent recovery.
- If the longest catalog had a gap, the other copies were ranked without their segments.

**Cost:** One block is read per quarantined copy, or a bisection if it has no batch. A copy ends before a damaged last span, so those offsets are reused unless
another survivor holds them. See also [the open case](bug-independent-recovery-fills-source-without-wal.md).

**Tests:** `TestRepeatedRecoveriesFromDamagedWALs`, `TestRecoveriesAfterRareDiskDamage`, `TestSecondRecoveryPrefersSegmentsThatContinueALaggingCopy`,
`TestSegmentsWithDifferentLastTermsFillEachOthersGaps`, `TestLastTermPrecedesADamagedSpan`, `TestLastTermPrecedesOffsetsWithoutBatches`.

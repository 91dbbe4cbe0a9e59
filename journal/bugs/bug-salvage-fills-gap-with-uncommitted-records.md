# A salvage fills its gap with a deposed leader's uncommitted records

**Found by:** a model that had not written the code, testing the fix in [bug-salvage-takes-lost-term-start-for-fork.md](bug-salvage-takes-lost-term-start-for-fork.md).

**Symptom:** The source's damaged WAL writes held an election and three acknowledged records. After `group recover`, those offsets held records that
the deposed leader had never committed, and no loss was named. Release 0.3.0 does the same.

**Cause:** The source had lost the term's start and the deposed leader never had it, so the two histories showed no fork.

**Fix:** A copy that reaches the skipped indexes shares only its committed records, unless both logs have entries of the same term after those indexes,
or the terms around them are consecutive and the later start is known.

**Cost:** Acknowledged records that such a copy does not know to be committed are named as lost. See [bug-recovery-gives-up-crashed-leaders-last-append.md](bug-recovery-gives-up-crashed-leaders-last-append.md).

**Not examined:** `EncodeSharedState` still applies such a copy's uncommitted entries, and limits only the producers' windows to the shared records.

**Test:** `TestSalvageSharesUncommittedRecordsAtSkippedIndexesOnlyWithProof`.

# A recovery of five voters gives up a crashed leader's last append (partly fixed)

**Found by:** a model that had not written the code, testing the fix in [bug-recovery-gives-up-crashed-leaders-last-append.md](bug-recovery-gives-up-crashed-leaders-last-append.md).

**Symptom:** A leader acknowledged an append and crashed. Three of five disks were lost, and the other survivor's WAL write of the election was damaged.
`group recover` names the record as unconfirmed and gives it up, although both survivors hold it. Release 0.3.0 keeps it.

**Cause:** Neither copy has stored the commit, and two of five are no quorum.

**Rejected:** Keeping an entry that all survivors accepted and that fits the gap. Let the append have index i. The lost write may hold a leader's entry at i+1.
It may also hold a leader's entry at i and a new batch of the same record count at i+1, from three voters that never saw the append.
The intact writes have the same indexes, terms and offsets in both cases, and in the second the old record would replace an acknowledged one:
[bug-salvage-fills-gap-with-uncommitted-records.md](bug-salvage-fills-gap-with-uncommitted-records.md).

**Fix:** The next WAL write with entries repeats the previous terms, and the salvage keeps the entries that they confirm. That also holds for a single survivor.

**Cost:** Up to 16 pairs of a term and an index in one more write per term and restart. Earlier builds ignore them in a replay.

**Still open:** If both writes are damaged, or an earlier build wrote the WAL, no fix is possible: `TestIntactWritesDoNotShowWhetherALostLeaderKeptARecord` builds both histories.

**Tests:** `TestRepeatedRecoveriesFromDamagedWALs`. `TestRecoveryKeepsTheLastAppendOfACrashedLeaderWithFiveVoters` passes with one damaged write, and is an expected failure with two.

# A recovery of five voters gives up a crashed leader's last append (open)

**Found by:** a model that had not written the code, testing the fix in [bug-recovery-gives-up-crashed-leaders-last-append.md](bug-recovery-gives-up-crashed-leaders-last-append.md).

**Symptom:** A leader acknowledged an append and crashed. Three of five disks were lost, and the other survivor's WAL write of the election was damaged.
`group recover` names the record as unconfirmed and gives it up, although both survivors hold it. Release 0.3.0 keeps it.

**Cause:** Neither copy has stored the commit, and two of five are no quorum.

**Rejected:** Keeping an entry that all survivors accepted and that fits the gap. Let the append have index i. The lost write may hold a leader's entry at i+1.
It may also hold a leader's entry at i and a new batch of the same record count at i+1, from three voters that never saw the append.
The intact writes have the same indexes, terms and offsets in both cases, and in the second the old record would replace an acknowledged one:
[bug-salvage-fills-gap-with-uncommitted-records.md](bug-salvage-fills-gap-with-uncommitted-records.md).

**Possible fix:** Only repeating the previous terms in a later WAL write, which changes what the WAL stores. The salvage already uses them in any record.

**Tests:** `TestIntactWritesDoNotShowWhetherALostLeaderKeptARecord` builds both histories. `TestRecoveryKeepsTheLastAppendOfACrashedLeaderWithFiveVoters` is an expected failure.

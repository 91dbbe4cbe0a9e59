# A salvage reports its uncommitted tail as committed

**Found by:** a model that had not written the code, testing the fix in [bug-salvage-fills-gap-with-uncommitted-records.md](bug-salvage-fills-gap-with-uncommitted-records.md).

**Symptom:** One WAL write was damaged on a deposed leader, and the write of the next election on the other survivor. `group recover` restarted from the deposed leader.
Its uncommitted records replaced five intact acknowledged ones, no loss was named, and their retries were answered as duplicates. Release 0.3.0 does the same.

**Cause:** A salvage applies entries in order to pass a gap, and reported them as committed. The comparison of two logs trusted that, and took the absence of a fork for a proof.
For the same reason, a salvage could not remove such entries when a later leader had replaced them.

**Failed attempts:** Three earlier fixes each added an exception to the search for a fork.

**Fix:** `internal/replica/history_proof.go` lists the three proofs that an entry belongs to a log. A salvage keeps its proven commit index apart from the applied one,
and reverts batches and their producers' appends down to it. The plan names the kept offsets whose commit no survivor has recorded.

The property test found one more loss: a copy whose last term had been replaced outranked one that had committed records in its place. The latter is now the source.

**Cost:** Optional fields in the reports of a recovery. A node of an older release still reports its tail as committed.
Control entries and evictions are not reverted.

**Tests:** `TestRecoveryFromDamagedWALs` (seeded Raft histories with up to two lost writes per copy), `TestRecoveryDoesNotPreferADeposedLeaderWithADamagedWAL`,
`TestRecoveryPrefersCommittedRecordsToALaterTermThatTheyReplaced`, `TestSalvageRevertsReplacedEntriesBeforeAGap`.

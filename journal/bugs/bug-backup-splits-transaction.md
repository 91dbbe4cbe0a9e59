# A restore committed a part of a transaction

**Status:** fixed once no node runs 0.5.0.

**Found by:** the transactions' design, which only documented it. A model that had not written the code, testing the operator's tools, reproduced it on real processes.

**Symptom:** After a backup under transactional load, a restored transaction was committed in only some of its 24 partitions. Consumer offsets were from yet another time.

**Cause:** Each partition's snapshot is from another instant, and a restore aborts what is open in it.

**Fix:** A consistent cut (`backup/cut.go`, `node/transactions/commit_hold.go`). Each coordinator remembers in which partitions it has written commit markers, and can hold new commits back.

1. The first pass copies as before. If the coordinators report no commit meanwhile, the backup is done.
2. Otherwise the command holds all commits, waits for the markers of earlier ones, takes snapshots of `__consumer_offsets` and then of the topics with commits, and ends the hold.
3. It copies what those snapshots add, and brings all other partitions up to date, so that no consumer offset is ahead of its input.
4. It repeats from step 2 if one of those others has had a commit, a coordinator has changed, or a snapshot could not be copied. After three passes, the hold covers all partitions.

Nothing of this is stored. The command accepts a cut only if each coordinator answers in one term, with no commit between the start and the end of the hold. The backup's format is unchanged, so 0.5.0 restores it.

| Option | Why not |
|---|---|
| Hold commits, take all snapshots, then copy everything | Over hours, compaction and leader changes invalidate a snapshot, and it cannot be taken again |
| Copy twice, and abort the later commits in the restore | Their markers are in the blocks, which compaction and the consumer groups' coordinator read. Their records may already have replaced keys |
| Snapshots that markers trigger (Chandy and Lamport) | No wait, but every Produce would have to carry the cut, and leaders would keep snapshots in memory |
| Hold the markers instead of the decisions | The producer waits at its next transaction anyway, and a leader that asks for an outcome would write the marker |

**Wrong guess:** that only the partitions with commits need a second snapshot. With new consumer offsets, their plain input topics need one too.

**Cost:** With transactions in progress, at least one more pass over all partitions, and one wait for every commit. On three nodes that shared three cores with six producers:

| Partitions in the cut | Backups | Slowest commit of each | Duration |
|---|---|---|---|
| 120, with a node killed every 5 s | 9 | 0.01 to 0.14 s | 0.5 to 1.0 s |
| 2,060 | 3 | 0.33 to 0.49 s | 5.1 to 6.7 s |

The last backup of each of those four series was restored, and had no partial transaction. A hold ends by itself after 3 s, which doubles up to 15 s while the snapshots need longer. No transaction times out meanwhile.
The table predates [the batched snapshots](bug-distant-backup-fails-commits.md).
The command keeps the cut's snapshots in memory. If a coordinator runs 0.5.0 and a transaction ends, `create` writes the backup and exits with 1, as does `verify`.

**Tests:** `TestBackupRestoresWholeTransactionsWithTheirConsumerOffsets` on real processes, and those of `backup/cut_test.go`.
The first replaces `TestBackupNamesTheTransactionsThatItMaySplit`, whose check of the names is now in `TestBackupWithoutACutIsNotRestorableWhole`.

# A deleted topic was purged without need

**Status:** fixed.

**Found by:** models that had not written the code, testing disks, retention and the operator's tools.

**Symptom:** A topic that should have been undeletable for a day was gone in three cases.

1. One node, whose disk was 90% free, lacked inodes for 5 s.
2. Three equal disks got low together. The purge of the oldest topic ended the shortage, but the next was purged too.
3. An operator abandoned a restore of the topic's name with `topic purge`, as the manual says.

**Cause:**

1. The purge used the test that refuses appends, which counts any recent ENOSPC as a full disk. That is right for a refusal, which can be undone.
2. Each node waited 2 s after its own decision. After another node's purge, it judged by a measurement from before the deletion.
3. One command selected the restore and all deleted topics of the name.

**Fix:** A purge needs measurements of free bytes that have been low for 1.5 s, during which no removed replica or other directory was waiting for its deletion
(`node/diskspace/shortage.go`). That covers a purge by any node, and a slow deletion. `topic purge` without an ID only abandons the restore if there is one, and the command says so.

**Rejected:** Letting only the metadata leader purge: it would still have to know when each node has freed the space. Refusing an ambiguous `topic purge`: the documented way to abandon a restore would stop working.

**Cost:** A purge starts up to 2 s later. A node that lacks only inodes, or is over a quota that `statfs` does not show, refuses appends until an operator purges.
While a node of 0.5.0 leads the metadata group, `topic purge` still removes both.

**Tests:** `TestWriteErrorsOnADiskWithFreeSpacePurgeNoTopic`, `TestLowDisksPurgeOnlyAsManyTopicsAsNeeded`, `TestAbandoningARestoreKeepsTheDeletedTopic`.

# A shorter retention freed no space on full disks

**Found by:** a model that had not written the code, testing resource limits.

**Symptom:** 60 partitions of 11 MB filled the disks. Retention deleted 91% of the records, 21 MB stayed free, and appends were still refused.

**Cause:** Only whole segments were deleted, and each partition had one.

**Fix:** `segment.Trimmer` copies a file's blocks, from the span of the log start on, to a file with a higher ID, and the old one is deleted. A node runs one at a time, best
yield first. On a full disk it copies up to 8 bytes per byte freed. Otherwise it copies at most as much as it frees, and only while half of the disk is used and the expired
bytes exceed a quarter of the free space. No format changes.

**Rejected:** Punching holes needs no free space, but the scrubber and the previous release would take a hole for damage. Always trimming would write most records twice.
Trimming only while the disk is full would stop just above the reserve.

**Cost:** The copies, when space is short. A file keeps less than 128 KiB of expired records, or less than a ninth of its size. A copy may take half of the free space, so
a disk that another program has filled completely gains nothing.

**Tests:** `TestShorterRetentionFreesAPartOfASegmentOnAFullDisk`, `TestTrimSurvivesAPowerLossAtAnyOperation`.

**Found by a model testing that fix.**

- A trim, and retention itself, deleted a file of which the start had read only the older header slot, and with it the last acknowledged record of a sole replica. See [its own entry](bug-retention-deletes-partly-read-segment.md).
- With 500 to 1,200 evenly loaded partitions on 900 MB, the flush took the whole reserve, so no trim could start. Much of that space was preallocated and unused. A trim that lacks space now truncates its file after the last block, which needs none:
  `TestRefusedTrimFreesThePreallocatedEndOfItsFile`. A disk on which no partly expired file has such an end still needs a whole file to expire.

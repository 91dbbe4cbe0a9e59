# An unreadable spill file marked the disk as failed

**Found by** a model that had not written the code, reading the fixes for compaction. It was not reproduced on real processes. No release had the bug.

**Symptom.** After one `EIO` in a read of a pass's spill file, the node would report "segment write failed" and lead nothing until another pass had ended.

**Cause.** A media error of a pass that is not a segment read's [counts as a failed write](bug-unwritable-header-blocks-purge.md).

**Fix.** An unreadable chunk is damage, like one that fails its checksum. The next pass writes a new file.

**Test.** `TestUnreadableSpillCountsAsDamage`.

# An unwritable segment header stopped a group's purge, unreported

**Found by** a model that had not written the code, testing disks and settings. No release had the bug.

**Symptom.** Writes to one header failed on a follower. Its passes failed every 5 s, the leader purged no tombstone, and the cluster was healthy.

**Cause.** A pass [records the replaced prefix](bug-purged-keys-from-replaced-range.md) in the header of a divided file. It left that file in
place if the rest had no garbage, and a failed pass was only logged.

**Fix.** The next pass rewrites such a file. While passes fail with a media error that is not a segment read's, the node reports a disk failure.

**Rejected.** Ignoring the error. Without that record, the loss of the manifest and of the replacement brings purged keys back.

**Cost.** The file goes only once the compaction point has passed its end.

**Tests.** `TestPassReplacesAFileWhoseHeaderIsUnwritable`, `TestCompactionThatCannotWriteIsADiskProblem`.

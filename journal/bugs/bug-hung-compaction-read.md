# A hung read of a compaction was never noticed

**Found by** a model that had not written the code, testing disks and settings.

**Symptom.** One read of the leader's pass did not return. The cluster stayed healthy, the node kept leading, and a replaced value was served
long after `max.compaction.lag.ms`.

**Cause.** The scheduler watched only the classes that it paces as reads. Compaction is paced as writes, and so are the searches of retention.

**Fix.** It also watches the classes `Compaction` and `Flush`. Their job leaves the window after 5 s, and is a disk problem after 15 s, so the leaders move.
A write of those classes that stalls as long is reported too.

**Second fix.** The pass still kept its slot, and the replica its replaced values. A slot bounds the memory of a pass, and the pass could still
install its output. A step now holds a lock except while it reads a segment (`storage/compaction/abandon.go`). After 15 s the loop takes that
lock, frees the key table and marks the pass as abandoned, so it writes nothing more. The slot is released, the files of the read are suspended
as for a consumer's hung read, and a new pass starts once backfill has replaced them. Sampling follows the same rule.

At first a step that had just returned from a slow write could be abandoned too, and the file of an earlier read was then suspended
(`TestChangeOfPolicyWaitsForAFollowersCancelledPass`).

**Cost and limits.** An abandoned pass keeps its I/O buffers, about 2 MiB, so a node abandons at most four at a time. The timeout
[was too short](bug-slow-read-restarts-compaction.md), and is now at least a minute. Hung writes are [a separate bug](bug-hung-compaction-write.md).

**Tests.** `TestHungReadOfACompactionIsADiskProblem`, `TestHungCompactionReleasesItsSlot`, `TestReplicaWithAHungCompactionRemovesReplacedValues`,
`TestJobAbandonedAtEveryReadLeavesTheStoreToItsSuccessor`, `TestAbandonedSamplerDoesNotSaveItsFile`.

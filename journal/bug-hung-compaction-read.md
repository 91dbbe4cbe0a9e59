# A hung read of a compaction was never noticed

**Found by** a model that had not written the code, testing disks and settings.

**Symptom.** One read of the leader's pass did not return. The cluster stayed healthy, the node kept leading, and a replaced value was served
long after `max.compaction.lag.ms`.

**Cause.** The scheduler watched only the classes that it paces as reads. Compaction is paced as writes, and so are the searches of retention.

**Fix.** It also watches the classes `Compaction` and `Flush`. Their job leaves the window after 5 s, and is a disk problem after 15 s, so the leaders move.

**Cost.** The pass is not abandoned, because it could still install its output. Until the read returns or the node restarts, that replica keeps its
replaced values and one of the node's two compaction slots. A write of those classes that stalls as long is reported too.

**Still open.** No fix was built. A slot bounds the memory of a pass, which a hung one keeps, so releasing it would exceed the memory limit.
Backfill could replace the file, as for a consumer's hung read, but the node does not track which file a step reads.

**Tests.** `TestHungReadOfACompactionIsADiskProblem`. `TestHungCompactionReleasesItsSlot` and
`TestReplicaWithAHungCompactionRemovesReplacedValues` are expected failures.

# A slow read made compaction start again for ever

**Found by** a model that had not written the code, testing disks. It was a regression of [the fix for hung reads](bug-hung-compaction-read.md), and no release has it.

**Symptom.** With one page that took 17 s to read, a sole replica never finished a pass, and its appends stopped. With three disks that read 100 kB/s,
all replicas suspended the same intact file again and again.

**Cause.** A pass was abandoned after a fixed 15 s, even if no file could be replaced and no group needed the slot. The next pass did not know that
the read had returned. Each replica counted on the others as sources.

**Fix.** The timeout is a minute, or twice the replica's longest step in and since its last finished pass. Only a follower of a known leader suspends
files for a pass. Any other replica waits for its read, and gives up its slot only when another group waits for one.

**Rejected.** A stricter check of the replicas in step cannot stop those that suspend at the same moment. A longer fixed timeout only moves the cycle.

**Cost.** A pass that really hangs keeps its slot for a minute. A leader's file was replaced [only after its leadership had moved](bug-leader-with-hung-read-never-compacts.md). A read above the
timeout can still open a gap on every follower, until it has returned once.

**Tests.** `TestSlowReadsOnAllReplicasDoNotStopCompaction`, `TestReplicaWithoutPeersWaitsForASlowCompactionRead`.

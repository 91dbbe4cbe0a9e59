# A leader with a hung read never compacted while its followers had one too

**Found by** a model that had not written the code, testing the fixes for slow disks.

**Symptom.** One page of a different segment hung on each of three replicas. The followers replaced their files and compacted after about a minute.
The leader kept its replaced values until the hang ended.

**Cause.** [Only a follower](bug-slow-read-restarts-compaction.md) suspended files for a pass, because leadership leaves a node with a hung read.
A follower reports a disk problem for as long as its own read hangs, so no node could take over.

**Fix.** A leader suspends the files too, once another replica has been in step for twice the timeout of the hung step. Followers with the same slow
read suspend theirs first, which restarts that time. A suspended file stays until another one durably holds its range, so nothing is discarded.
On real processes, the leader now compacts after about three minutes.

**Rejected.** Waiting for a follower with a higher compaction point misses a sampling run, and a pass that only purges tombstones.

**Cost.** If the same records hang on every replica, none can compact until a read returns. The leader can then have a gap too, up to four times.

**Tests.** `TestLeaderCompactsWhileEveryReplicaHasAHungRead`, `TestPageThatHangsOnEveryReplicaLosesNoRecord`.

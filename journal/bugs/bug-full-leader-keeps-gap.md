# A full leader kept a gap, and neither served it nor compacted

## How it showed

Models that had not written the code, testing consensus and storage, filled the leader's disk and then a second one. Acknowledged records
stayed unreadable, and `topic compact` freed nothing.

## Cause

A full leader commits through its followers and drops its own copies. Once no majority had space, it kept the group, because a successor
would refuse appends too. A leader with a gap proposed no compaction.

## Fix

It hands over to a replica that is in step, even a full one. If there is none, and no voter has the space to become one, it fills the gap
from half of its reserve. On a full disk it proposes compaction despite a gap.

A gap can exceed the leader's free space, so no share of the reserve fills every one. A leader without space for backfill therefore passes a
read in its gap to the live members in turn (`node/reads/gap_read.go`). At first they refused offsets beyond their own first gap, as for any
local read.

A model that had not written that fix showed that a Fetch of 24 such gaps returned 7 MB for a `max_bytes` of 1 MiB, because the leader's store
estimated their size as 0. A read of a gap now counts with its whole limit.

Backups and timestamp searches still failed there, which was known from the code. The leader now passes on a member's blocks
(`node/snapshots/gap_blocks.go`), and searches the log range by range, each on a replica that holds it (`node/reads/gap_search.go`).

The model that wrote this found two more faults in the reads. A backfill that stopped inside a snapshot left the snapshot's start
unreadable, although it was no gap. And a read of a gap that waited for memory crashed the node if the leader had stepped down meanwhile,
because it listed the followers of a replica that has none.

A backup still waited while such a leader lacked files of evicted producers. It now lists its peers' files for its gaps, and passes on their content
(`storage/producerstore/backup.go`). A larger share of the reserve would only have moved the threshold.

## Cost

The handover still waits until the previous leader change is a minute old. Without any complete replica, a gap larger than half of the
reserve stays until space is freed. Reads and backups of it cross the network twice. They and searches need a source of this release.

## Tests

`TestFullLeaderWithAGapHandsOver`, `TestFullLeaderWithoutACompleteFollowerFillsItsGap`, `TestFullLeaderWithAGapCompacts`.
`TestFullLeaderServesALargeGapWithoutACompleteFollower` replaces an expected failure that required the leader to store more than its free space.
`TestFullLeaderServesABackupOfItsGap`, `TestFullLeaderSearchesTimestampsInItsGap`, `TestFullLeaderServesTheSnapshotBeforeItsGap`,
`TestQueuedGapReadFailsAfterItsLeaderStepsDown`.
`TestFullLeaderWithoutItsProducerFilesServesABackup`.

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

## Cost

The handover still waits until the previous leader change is a minute old. Without any complete replica, a gap larger than half of the
reserve stays until space is freed.

## Tests

`TestFullLeaderWithAGapHandsOver`, `TestFullLeaderWithoutACompleteFollowerFillsItsGap`, `TestFullLeaderWithAGapCompacts`.
`TestFullLeaderFillsALargeGapWithoutACompleteFollower` is an expected failure.

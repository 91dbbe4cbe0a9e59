# Compaction by the previous settings after a change had succeeded

## How it showed

A model that had not written the code, testing storage, lowered `compaction.retain.bytes` and raised it again. Records that a read returned
after the second command were gone 15 s later. A change to the delete policy had the same effect.

## Cause

The command waited only until each group had stored the settings. A compaction point that was already committed was reached later, two
groups at a time.

## Fix

A change of a topic now also waits until the leader and its in-step followers have reached the point that the previous settings caused, if
the new ones may protect more (`node/compactor/settings.go`). If that outlasts the timeout, the outcome is unknown, and a repetition waits
again. A running replica reaches a committed point even after the policy has changed.

## Rejected

Cancelling the pending passes. Some replica may have finished its own, so a record would vanish at the next leader change.

Finishing the pass after a restart too, under the delete policy. The first version did, and a model that had not written it lost records
by upgrading a topic whose passes 0.3.0 had dropped. A replica that restarts after such a change therefore
[compacts only as far as another has](bug-restarted-replica-skips-compaction.md).

## Cost

Such a change can take as long as a pass. It cannot save what the committed point covers. A replica that was down or had a gap compacts
later, and may serve those records until then. Only the leader is awaited for a purge of tombstones.

## Tests

`TestSettingsThatKeepMoreRecordsWaitForPendingPasses`, `TestRestartedReplicasDoNotCompactUnderTheDeletePolicy`

# One wrong clock at startup deleted a single replica's new records

## How it showed

A model that had not written the code, testing the core, started one node 5 s before the others with a clock that was wrong by 30 days. A
retention of 7 days deleted all 20 records within a minute.

## Cause

A slow clock dated the appends while no peer could contradict it. A fast clock judged them old, because the guard applied only to an
isolated node, which a sole metadata voter never is.

## Fix

Nothing is old until a peer has told its time, unless the catalog has no other node. Appends that a sole voter took before that count as
appended at that moment. The store's file `time-floors` keeps this across restarts, and 0.3.0 ignores it.

## Rejected

Refusing appends until a peer answers would stop topics that need no other node.

## Cost

A node that starts alone deletes by size only until a peer answers or the others are decommissioned. A floor from a fast peer is capped like a block's time.

## The first fix was incomplete

The floors were local. A model that had not written the fix added two replicas and moved the leader, which deleted the records. From
cluster version 4 on, the leader commits its floors, and each later leader merges them into its store. They are part of the replicated
state, which backups copy. That costs one entry per floor, and at most 64 pairs of integers in a checkpoint.

## Before finalization

Release 0.3.0 cannot read that entry. The blocks that a store gives to a backfill, a backup or a recovery therefore get the floor as their
append time, which needs no new format. Older records in the same block expire later with it. A node that is rolled back to 0.3.0 ignores
its own floors, and a backup that is taken before any peer has answered has none.

## The floor was saved too late

A model that had not written the code suspected it from reading. The floor was saved by a later tick, so a power loss just after the
acknowledgement lost it. The first append of a lone sole voter now waits for the floor, which costs two syncs per group. A sole voter with a
learner gets a floor too.

## Wrong guess

The floor does not come from a cached time that lacks the first peer's clock: that peer's heartbeat clears the cache.

## Tests

`TestWrongClockAtStartupDeletesNoRecordOfASingleReplica`, `TestFastClockOfTheFirstPeerStopsNoRetention`,
`TestAddedReplicaKeepsRecordsThatALoneSlowClockDated`, `TestAddedReplicaKeepsRecordsThatALoneSlowClockDatedBeforeFinalization`,
`TestBackupBlocksCarryTheTimeFloorBeforeFinalization`, `TestTimeFloorIsDurableBeforeALoneAppendIsAcknowledged`.

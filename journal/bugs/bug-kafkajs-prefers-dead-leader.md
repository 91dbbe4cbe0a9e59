# A KafkaJS rack consumer stalls when a new leader crashes

**Found by:** a model that had not written the code, testing the fix for [consumers that lack their follower](bug-rack-consumer-lacks-its-follower.md).
That fix caused it.

**Symptom:** After a change of leader and `kill -9` of the new one, a KafkaJS consumer with `rackId` received nothing for the 45 s that it was watched.

**Cause:** The fix stopped only the leader from naming a preferred replica to KafkaJS. A [refusing follower](bug-consumer-stays-on-refusing-follower.md)
still named the leader, which no longer sent KafkaJS on to its rack. KafkaJS keeps a preference for 5 minutes, also for a dead node.

**Fix:** `acceptsPreferredReplica` guards every source of a preferred replica. KafkaJS gets the error, and follows Metadata.

**Cost:** During a rolling upgrade, an older node can still give KafkaJS a preference. If the preferred node then refuses its fetches, an upgraded
one cannot move it before that preference expires.

**Test:** `TestFollowerNamesNoPreferredReplicaToKafkaJS`. `TestRefusingFollowerNamesTheLeaderAsPreferredReplica` now uses a client that names its software.

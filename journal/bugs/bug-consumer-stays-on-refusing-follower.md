# Consumers stay on a follower that refuses them

**Found by:** a model that had not written the code, testing consumers with `client.rack`.

**Symptom:** After a follower lost its link to the leader, or its replica, franz-go, kafka-python and KafkaJS received
nothing for over 45 s.

**Cause:** These clients keep a preferred replica after `NOT_LEADER_OR_FOLLOWER` until the preference expires.

**Fix:** The follower names the leader as the preferred replica in place of the error. A node that knows no leader still
answers with the error.

**Cost:** The response waits 50 ms while the leader may still prefer this follower.

**Test:** `TestRefusingFollowerNamesTheLeaderAsPreferredReplica`.

**A node that knows no leader:**
With five nodes, a cut-off rack of two, and an unreplicated topic, franz-go and kafka-python had moved within 15 s; six
KafkaJS consumers received nothing for 45 s. Two attempts, run once each, were dropped. Resetting the connection of a
leaderless fetch moved none of the six. Naming a silent voter as the preferred replica moved four, but that voter may be
dead, and KafkaJS keeps a preference for 5 minutes.

**Wrong guess:** That KafkaJS stayed on that node. It had [stopped fetching](bug-rack-consumer-lacks-its-follower.md), so no answer of the follower could
move it, and the expected failure that demanded one was removed. With that fix, consumers of seven libraries all read again within 25 s of the partition.

# A cut-off rack passes the health check and keeps its clients

**Found by:** two models that had not written the code, testing Kafka clients and deployments.

**Symptom:** Nodes without a usable leader listed only their own rack and answered `HEALTH`, so consumers never found
the new leaders.

**Cause:** A node counted as isolated only with fewer than half of the nodes, with no leader of any group, and after it
had seen a peer fail. Exactly half, a topic with one replica, or a start during the partition each defeated that.

**Fix:** A node is isolated if it reaches at most half of the nodes and knows no leader; a starting node has 3 s to
connect. If it knows some leader, it resets only the connections that ask for topics without any. The first attempt
ignored the leaders of groups with one replica instead. That cut off their clients when the majority was really dead, as
`TestLoginWhileTheMetadataGroupIsDown` showed.

**Cost:** A client that also asks for a topic which the rack still leads is answered, and may stay there.

**Test:** `TestCutOffRackIsIsolated`, `TestCutOffRackResetsOnlyClientsOfLeaderlessTopics`.

**Second finding:** A model that had not written the fix showed that a rack with an unreplicated topic still passed `HEALTH`, and answered requests
for all topics. It now refuses both while a missing node is silent, so behind the proxy that topic is unavailable in a
partition or a power loss of half of the nodes. `TestCutOffRackWithAnUnreplicatedTopicFailsTheHealthProbe` shows it.

**Open:** `TestCutOffRackThatLeadsOneTopicNamesTheOtherNodes` is an expected failure for a rack that leads one of a
client's topics.

**Failed attempt:** The rack also listed the silent nodes. Two consumers of each of nine clients started in a rack that led 3 of 10 partitions, and ran
for 30 s, once per case. In a partition, franz-go, kafka-python and aiokafka then found the other 7. Java, librdkafka, KafkaJS and kafka-go did not.
In a power loss, which looks the same to the rack, both kafka-python consumers and one each of aiokafka and sarama lost the partitions that they read
without the change. It was dropped.

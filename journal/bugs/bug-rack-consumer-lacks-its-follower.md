# A rack consumer stalls when its follower fails or returns

**Found by:** a model that had not written the code, while it studied [consumers on a refusing follower](bug-consumer-stays-on-refusing-follower.md).
Release 0.3.0 has it too.

**Symptom:** After `kill -9` of their follower, KafkaJS consumers with `rackId` received nothing. After that node's restart, or the end of a
partition, neither did kafka-python and aiokafka. Each was watched for 25 s or more; by their code, the stall ends with the next periodic Metadata request,
or when the preference expires, after 5 minutes.

**Cause:** The preferred replica was missing from the client's last Metadata. KafkaJS has fetchers only for listed nodes, and keeps the preference.
The other two return to the leader, which named the same follower again and sent no records. No error made any of them refresh.

**Fix:** The leader serves the fetch that follows a preference on the same connection. It names no preferred replica to KafkaJS, which it
recognizes by Fetch version 11 on a connection that sent no ApiVersions, or version 2 of it.

**Failed attempt:** Withholding preferences from all clients without a software name. It missed kafka-python, and cost aiokafka its follower.

**Cost:** KafkaJS reads from leaders despite `rackId`, as does another client with those versions. Until a client knows the returned
follower, every second fetch is empty.

**Test:** `TestLeaderDoesNotSendKafkaJSToAFollower`, `TestLeaderServesAClientThatIgnoresItsPreferredReplica`.

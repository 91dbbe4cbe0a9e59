# Without the proxy, clients wait for a silent node

**Found by:** the project's failover measurements.

**Symptom:** After a node hangs or loses power, some clients wait 15 to over 60 s although a new leader exists within a
second.

**Cause:** Nothing closes their connections to that node, so each waits for its own request timeout. With the leader
paused by SIGSTOP, a default Java 4.4 producer resumed after 30.7 s on pacelog, which had a new leader after 1.0 s, and
after 30.8 s on Apache Kafka 4.4, which had one after 8.8 s (one run each).

**Fix:** None; the bug is open. The wait is in the client, and only the silent host or something on the path can end the
connection, as the proxy does. [client-failover.md](../client-failover.md) has the responses that other nodes were tried
with.

**Cost:** None.

**Test:** `TestProducerLeavesASilentLeaderWithoutTheProxy`, an expected failure.

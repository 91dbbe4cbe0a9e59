# `cluster status` was unhealthy just after a topic's creation

**Found by:** the developers, who documented it.

**Symptom:** Directly after `topic create`, the status said "not every replica is a voter in step" in 3 of 6 tries, and exited with 2.

**Cause:** The status joins two views. The new leader already counts its followers as in step, and they learn that from its next heartbeat.

**Fix:** While that disagreement is the only problem, the status asks again every 100 ms, within its existing limit of 800 ms.

**Rejected:** A wait in `topic create` would miss topics that Kafka clients create, and slow every creation.

**Cost:** A status takes 0.8 s, and up to eight rounds of reports, while a node stays unready without another problem.

**Test:** `TestStatusAwaitsTheFirstHeartbeatOfNewReplicas`.

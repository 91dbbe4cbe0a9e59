# A restart of many static consumers exceeds the memory limit

**Found by:** a model that had not written the code, testing clients.

**Symptom:** When 2,000 static franz-go consumers restarted together, their coordinator's RSS reached 1,317 MiB under a
`memory-limit` of 512 MiB. Version 0.3.0 stayed below 390 MiB.

**Cause:** Each returning member wrote the consumer group's whole state. Since 0.3.0, each write also kept that state, decoded and
encoded, until all earlier writes had finished, even if its append was refused.

**Fix:** Members that return during a write of the state share the next one. The restart peaks at 303 MiB, and takes 2 s instead
of 19 s. Two other cases of the same retention are closed: no write keeps its records' keys and values after building its batch, and
a rebalance waits while two writes of the state are pending.

**Cost:** A returning member may wait for two writes instead of one.

**Tests:** `TestRestartedStaticMembersShareOneStateWrite`, `TestRebalanceStoresTheIDsOfMembersThatAwaitAStateWrite` and
`TestRebalancesDoNotAccumulateStateWrites`.

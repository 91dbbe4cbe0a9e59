# Crashed members fill a consumer group and end Java consumers

**Found by:** a model that had not written the code, testing clients.

**Symptom:** After 2,600 dynamic members were killed and restarted, a joining Java consumer exited with `GROUP_MAX_SIZE_REACHED`,
although the limit is 5,000 members.

**Cause:** The killed members count toward the limits on members and bytes until their sessions expire.

**Fix:** While a rebalance waits for joins, a new member without room gets `COORDINATOR_LOAD_IN_PROGRESS`, which clients retry.
That first fix left the fatal code in the other phases. It now also requires that every member has sent a request since the first refusal.

**Cost:** A consumer above the limit learns so only after that phase and one heartbeat of each member.
Members can also [crash after that heartbeat](bug-liveness-check-reused-after-crash.md).

**Test:** `TestFullGroupRefusesRetriablyUntilItsMembersHaveRejoined`, `TestFullGroupRefusesRetriablyUntilEachMemberHasSentAHeartbeat`.

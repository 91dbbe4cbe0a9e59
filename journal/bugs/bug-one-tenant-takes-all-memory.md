# One tenant could take all memory for requests or for key indexes

**Found by** a model that had not written the code, reading the journal's admissions: no budget was shared out per user.

**How it showed.** One user's 4,096 tails gave every other user's tail 429, for as long as they stayed open. So did 1,024 requests that waited for memory, and one topic whose keys had filled the indexes.

**Cause.** Each of these bounds was first come, first served.

**Fix.** Each is shared only under contention, so a sole tenant still gets the whole limit.

| Bound | Rule |
|---|---|
| Tails, long polls and appends that wait for a leader | A user with fewer than another may overdraw the limit by half of the pool's rest. The user with the most then ends its tails and waiting appends until the overdraft is gone (`memory/idle.go`) |
| The queue for a budget | Users take turns, on Kafka and HTTP (`memory/owner.go`). Beyond 1,024 waiting HTTP requests, as many again are admitted for users with at most 64 |
| Key indexes | A topic below an equal share gets its memory. At an eighth above the limit, larger topics drop their indexes, and build them again in the rest (`httpapi/key_shares.go`) |

**Rejected.** A fixed share per user would lower the documented limits. A reserve without preemption leaves all later tenants a tenth of the limit.
Key indexes are shared by topic, not by user, because an index serves all users and a forwarded lookup names none. A tenant with many topics therefore gets many shares.

**Cost.** A tail notices the overdraft within 10 s, so other users get at most 512 more tails in that time at 512 MiB. Key indexes can take twice their limit until the larger ones have yielded, usually within 2 s.
A request that does not wait pays nothing. The limits on connections, on fetch sessions and on the keys of open transactions are still not shared.
A consumer without a session only sends larger requests. `TestOneUserCannotHoldAllConnections` is an expected failure: a connection's user is unknown when it is accepted.

**Tests.** `TestOneUserCannotHoldAllTails`, `TestIdleBytesConvergeToEqualShares`, `TestOwnersTakeTurnsWhileTheyWait`, `TestOneUserCannotHoldAllPositionsInTheQueueForMemory`, `TestOneTopicCannotHoldAllMemoryForKeys`.

# An abandoned offset commit replaced a later one

**Found by** a model that had not written the code, checking clients' histories under slow links. Release 0.3.0 does not show it.

**Symptom.** The coordinator had a round trip of 1.4 s to the topic's leader. A client sent a commit, closed the connection, and committed a
higher offset on a new one. OffsetFetch then returned the first offset.

**Cause.** A commit [confirms its topics](bug-offsets-of-recreated-topic.md) without the shard's mutex. Commits that shared one confirmation
took the mutex in any order. OffsetDelete and DeleteGroups could overtake a commit, or be overtaken, in the same way. So could requests that
waited for the shard's load.

**Fix.** Each of these requests registers its partitions on arrival (`kafka/coordinator/write_order.go`). It submits its write only after the
earlier requests for those partitions have submitted theirs or failed. Confirmations still run concurrently. A deletion also waits for the
earlier writes' results, because it reads from memory what to delete.

**Cost and limits.** A request can wait up to 5 s for an earlier one of the same consumer group and partition, and then gets a retriable error.
Requests that wait unread in two sockets, as while the process is paused, needed [another fix](bug-unread-commit-replaces-later-one.md).

**Tests.** `TestOffsetWritesKeepTheirOrderOfArrival`, `TestDelayedCommitDelaysNoOtherPartition`.

# A full consumer group reused its check for crashed members

**Found by** the author of [the check](bug-crashed-members-fill-consumer-group.md), as its limit.

**Symptom.** A full consumer group on three nodes refused a consumer, and its 18 members then crashed. The next consumer got the fatal `GROUP_MAX_SIZE_REACHED`.

**Cause.** One heartbeat of each member justified every refusal for a minute.

**First fix.** A refusal ended the check. If the consumer that had started it was admitted or stopped retrying, it still stayed valid for its minute, and could end one consumer after a crash.

**Fix.** Each connection has its own check, because a first join has no member ID. The consumer protocol had no check at all, and now uses the same one.

**Rejected.** Holding the join until every member has answered would block a client for a heartbeat interval, and a growing member could expire meanwhile.

**Cost.** A client that opens a new connection for each attempt never gets the final code. It retries until there is room.

**Tests.** `TestCrashAfterAJustifiedRefusalEndsNoJoiningConsumer`, `TestCrashDuringAnUnfinishedLivenessCheckEndsNoJoiningConsumer`,
`TestFullGroupOfTheConsumerProtocolRefusesRetriablyUntilEachMemberHasSentAHeartbeat`. Two earlier tests expected the final code for a consumer whose first join followed another's check; they now expect it for its retry.

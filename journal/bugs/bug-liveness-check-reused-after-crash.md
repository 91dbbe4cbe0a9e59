# A full consumer group reused its check for crashed members (partly open)

**Found by** the author of [the check](bug-crashed-members-fill-consumer-group.md), as its limit.

**Symptom.** A full consumer group on three nodes refused a consumer, and its 18 members then crashed. The next consumer got the fatal `GROUP_MAX_SIZE_REACHED`.

**Cause.** One heartbeat of each member justified every refusal for a minute.

**Fix.** A refusal ends the check, so the next consumer starts another. In the rerun it retried until the sessions had expired, and joined.

**Cost.** Only one consumer above the limit is refused per heartbeat interval. The others retry meanwhile.

**Open.** If the consumer that started a check is admitted or stops retrying, the check stays valid for the rest of its minute, and can end one consumer after a crash.
A first join has no member ID, so it does not show whether it is the retry. Binding the check to a connection was not built: a client that reconnects for each
attempt would never learn of the limit.

**Tests.** `TestCrashAfterAJustifiedRefusalEndsNoJoiningConsumer`. `TestCrashDuringAnUnfinishedLivenessCheckEndsNoJoiningConsumer` is an expected failure.

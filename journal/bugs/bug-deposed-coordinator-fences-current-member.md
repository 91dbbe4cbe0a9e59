# A deposed coordinator fences the current static member

**Found by:** a model that had not written the code, checking request histories.

**Symptom:** A coordinator was paused for 3 s, and a static member rejoined at its successor. A heartbeat or commit that
reached the old coordinator as it resumed got FENCED_INSTANCE_ID, which ends a consumer.

**Cause:** Refusals came from the shard's memory, without a confirmation of its term.

**Fix:** Heartbeat, OffsetCommit, JoinGroup, SyncGroup and LeaveGroup pass their code through `confirmRefusal`, which
answers NOT_COORDINATOR unless a majority confirms the term. It also covers the other final answers from memory:
UNKNOWN_MEMBER_ID, ILLEGAL_GENERATION, INCONSISTENT_GROUP_PROTOCOL, GROUP_MAX_SIZE_REACHED and INVALID_COMMIT_OFFSET_SIZE.

**Cost:** One round trip to a majority, for at most 5 s, before each such refusal. Accepted requests are unchanged.

**Test:** `TestDeposedCoordinatorRefusesNoMemberOfItsSuccessor`.

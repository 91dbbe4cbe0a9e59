# A replacement device's first append is taken for a retry

**Found by:** a model that had not written the code, testing the fixes of producers' retries.

**Symptom:** After `user revoke`, another user started the released producer name at sequence 1 with an equal value. The
append was acknowledged and not written.

**Cause:** [The first fix of retries after a revocation](bug-retry-after-revocation.md) called any such copy a duplicate.

**Fix:** Another user's append is written. From a user that was created again with the same name, the copy may be a
retry or a new event, so it gets 409 `sequence_too_old`. The catalog derives which users were created again.

A leader whose catalog had the revocation, but not yet the new user, still wrote the retry, because an append carried only a hash of its
user. The append of a user that was created again now also carries the name, at the end of the forwarded request, where earlier builds ignore it.

**Cost:** That user sends such a new event with a higher epoch or sequence. A retry under another user name is written
again. During a rolling upgrade, the leader's catalog decides unless both nodes are upgraded.

**Test:** `TestCopyOfARevokedOwnersAppendIsRefusedOnlyForTheSameUser`, `TestRecreatedUserIsTheSameAsEachOfItsRevokedOwners`,
`TestLeaderThatLacksARecreatedUserDoesNotWriteItsRetry`, `TestForwardedAppendNamesOnlyARecreatedUser`.

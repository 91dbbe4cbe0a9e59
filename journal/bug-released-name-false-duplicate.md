# A replacement device's first append is taken for a retry

**Found by:** a model that had not written the code, testing the fixes of producers' retries.

**Symptom:** After `user revoke`, another user started the released producer name at sequence 1 with an equal value. The
append was acknowledged and not written.

**Cause:** [The first fix of retries after a revocation](bug-retry-after-revocation.md) called any such copy a duplicate.

**Fix:** Another user's append is written. From a user that was created again with the same name, the copy may be a
retry or a new event, so it gets 409 `sequence_too_old`. The catalog derives which users were created again.

**Cost:** That user sends such a new event with a higher epoch or sequence. A retry under another user name is written
again, as is one that reaches a leader whose catalog has the revocation but not yet the new user.

**Test:** `TestCopyOfARevokedOwnersAppendIsRefusedOnlyForTheSameUser`, `TestRecreatedUserIsTheSameAsEachOfItsRevokedOwners`.
Expected failure: `TestLeaderThatLacksARecreatedUserDoesNotWriteItsRetry`. An append carries only a hash of its user, so a fix needs
the name in the request, or a catalog that finds users by that hash. Neither was attempted.

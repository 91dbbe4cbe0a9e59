# A deletion of several consumer groups deleted a later commit

**Found by** a model that had not written the code, testing retries. Release 0.3.0 shows it too.

**Symptom.** A client sent one DeleteGroups for 339 groups and closed the connection. A commit for the last group, 30 ms later,
was acknowledged and then deleted.

**Cause.** The groups are deleted one at a time, and each enters the coordinator's write order only in its turn. The check for a
closed connection ran only before the first.

**Fix.** The check precedes each group. On real processes, 9 of 9 commits were lost before the fix, and none after it.

**Cost.** One `poll` per group. A client that does not wait for the response gets only some groups deleted.

**Second fix.** While the client waited, such a commit was still deleted, in 6 of 6 runs. A group that has an offset with a later arrival
sequence than the request now gets `NON_EMPTY_GROUP` and keeps all its offsets, and no commit was lost in 6 runs.
Registering all groups at once would make their commits wait for the whole request. Deleting only the older offsets would not be linearizable,
because a client may have read them after its commit. The cost is that the deletion of such a group must be repeated.

**Tests.** `TestDeletionOfSeveralGroupsEndsWhenItsClientCloses`, `TestDeletionOfSeveralGroupsOnAnOpenConnectionPrecedesALaterCommit`.

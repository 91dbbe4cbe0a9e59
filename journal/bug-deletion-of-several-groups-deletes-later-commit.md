# A deletion of several consumer groups deleted a later commit

**Found by** a model that had not written the code, testing retries. Release 0.3.0 shows it too.

**Symptom.** A client sent one DeleteGroups for 339 groups and closed the connection. A commit for the last group, 30 ms later,
was acknowledged and then deleted.

**Cause.** The groups are deleted one at a time, and each enters the coordinator's write order only in its turn. The check for a
closed connection ran only before the first.

**Fix.** The check precedes each group. On real processes, 9 of 9 commits were lost before the fix, and none after it.

**Cost.** One `poll` per group. A client that does not wait for the response gets only some groups deleted.

**Still open.** While the client waits, a commit can still overtake the deletion of a later group. The two requests overlap, so the
result is linearizable, but it is not the order of arrival. Registering all groups at once would make their commits wait for the whole
request; that was not tried.

**Tests.** `TestDeletionOfSeveralGroupsEndsWhenItsClientCloses`; expected failure `TestDeletionOfSeveralGroupsOnAnOpenConnectionPrecedesALaterCommit`.

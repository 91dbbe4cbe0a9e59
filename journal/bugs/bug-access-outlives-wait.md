# Access outlived a revocation during a wait

**Found by** a model that had not written the code, testing rights and revocations.

**Symptom.** After a successful `acl remove`, an admin request with a slow body read records, the first page of a tail delivered a later record, and a waiting append was written.
Open connections outlived an admin certificate's expiry and the removal of a client authority. A token that expired during a read got 403.

**Cause.** Access was checked when a request began, and again only where somebody had thought of it: four routes had their own second check. A login ended only with its user's record.

**Fix.** Each request has an `auth.Permit`. The one function per protocol that checks a right adds it there. `Permit.Check` covers the rights, the user, the expiry, and the authority or signing key. It runs where a request takes effect:

| Effect | Check |
|---|---|
| A response that reveals something | Before its first byte, in the router and in `dispatch`; before each further page of a tail |
| An append | Before each attempt on the leader's loop. A forwarded one carries its caller |
| DeleteRecords, an offset's commit or deletion, a step of a transaction | After the last wait before its write. A tester showed that the first fix let a waiting DeleteRecords delete a later record |
| A command | Before each attempt, and on the metadata leader, which now checks the expiry too |
| Any other admin operation | After its body, and before each call to a node |

A node now reloads its authorities every second, because an open connection causes no handshake. Changes are exempt from the check of their response, since a refusal would be untrue.

**Rejected.** Ending all requests of a user who loses any right: one denial for `*` would interrupt everybody. Cancelling a context: the node cannot cancel a queued append. A final error from the leader: its catalog may be behind the sender's, so
it answers "unavailable", and the front end decides on the retry. It ignores a catalog that is no newer than the sender's.

**Cost.** With authentication, one allocation per request or produced topic, and a few map lookups per attempt; the ACLs are read again only after a change of the catalog. A Kafka request that outlasts its token, such as a long poll, loses its connection.
Withdrawing a key or an authority now disconnects its clients.

**Later.** A compaction, a transfer and a recovery were checked only by the node that passed them on, and could wait on a link. They now carry their caller, whom the receiver checks if its catalog is newer than the sender's
(`admin/call_access.go`; release 0.5.0 ignores the member). An operator's abort of a transaction is checked again for each partition, after its leader is confirmed.

Two waits were still unchecked:

- That abort was repeated at the coordinator for up to 10 s. Each attempt now checks the permit and carries the caller, whom the coordinator checks before it aborts (`node/transactions/abort_permit.go`).
- Before the finalization, a forwarded append carried no caller, because release 0.5.0 could not decode it at the start of the request. It now follows all optional fields, where 0.4.0 and 0.5.0 ignore it, and is always sent.

**No fix is possible at a receiver of an earlier release.** It runs none of these checks, and the sender has passed its own before the revocation began. A request that is then delayed on the link reaches it with the same bytes as a prompt one.
This ends when the node is upgraded.

**Tests.** `TestAbortThatReachesItsCoordinatorAfterARevocationEndsNoTransaction`, `TestForwardedAppendLosesItsRightBeforeTheFinalization`, `TestCallThatArrivesAfterItsCallersRevocationChangesNothing`, `TestReadWhoseRightEndsDuringItsWaitSendsNothing`, `TestReadWhoseLoginEndsDuringItsWaitIsUnauthenticated`, `TestAppendWhoseRightEndsOnItsWayIsUnwritten`, `TestQueuedAppendIsNotWrittenOnceItsAccessHasEnded`,
`TestDeleteRecordsWhoseAccessHasEndedDeletesNothing`, `TestOffsetWriteWhoseRightEndsDuringItsWaitChangesNothing`, `TestRequestWhoseAccessHasEndedFencesNoTransaction`, `TestHeldAppendLosesItsPermitWithTheRight`, `TestResponseIsWithheldIfItsRightEndsDuringItsWait`, `TestEveryRouteRefusesARightThatEndsDuringTheBody`, `TestCommandOfAnExpiredLoginIsRefused`, `TestAdminCertificateEndsWithItsValidity`, `TestRemovedAuthorityEndsTheLoginOfAnOpenConnection`.

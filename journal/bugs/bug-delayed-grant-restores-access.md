# A delayed grant followed its removal

**Found by** a model that had not written the code, testing rights and revocations.

**Symptom.** `CreateAcls` and `AlterUserScramCredentials` waited behind a broken link, and restored a right and a password after their revocation. A grant with `If-Match` did so after a `kafka-acls --remove` that matched nothing.

**Cause.** These requests have no version, and that of the connection covered only topics. A removal named only the users of its matches.

**Fix.** A removal names the users of its filters, or all users, and carries the version of the catalog that it has searched. A `ConnectionVersion` holds the position before which no pending request of a connection was sent, and the ranges of the log that the connection wrote itself.
A grant is refused if another connection has since deleted something of that user. A password, the removal of a denial and `revoke-all` are refused after any change of the user. Revocations are never refused. The same applies to HTTP without `If-Match`.

**Rejected.** Refusing a grant after any change of its user: tools add ACLs over several connections at once, and some clients do not reconnect. For the same reason, a grant without an effect no longer looks like a removal in the log.
Requiring `If-Match` for grants would break every script, while 503 is an answer that they already repeat. One version per user that each own command advances: an own removal would hide another's.

**Cost.** A server cannot tell a delayed request from a new one on an old connection, so it refuses both. Java and franz-go reconnect; librdkafka, sarama and kafka-python report one failure.
So does a connection that has outlived 8,192 changes which were not all its own, or a recovery of the metadata group.

**Tests.** `TestConnectionCannotUndoARevocationOfAnother`, `TestOwnCommandHidesNoEarlierRevocationOfAnotherConnection`, `TestDelayedGrantCannotFollowARemovalWithoutAMatch`, `TestDelayedRequestUndoesNoLaterChangeOfUsers`.

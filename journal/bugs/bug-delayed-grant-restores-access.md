# A delayed grant followed its removal

**Found by** a model that had not written the code, testing rights and revocations.

**Symptom.** `CreateAcls` and `AlterUserScramCredentials` waited behind a broken link, and restored a right and a password after their revocation. A grant with `If-Match` did so after a `kafka-acls --remove` that matched nothing.

**Cause.** These requests have no version, and that of the connection covered only topics. A removal named only the users of its matches.

**Fix.** A removal names the users of its filters, or else their resource names, or else all users. It then searches again, for a grant that ran between its search and its command. A `ConnectionVersion` holds the position before which no pending request of a connection was sent, and the ranges of the log that the connection wrote itself.
A grant is refused if another connection has since deleted something of that user. A password is also refused after another password, and the removal of a denial after any change of the user. No revocation is refused, except a `revoke-all` after another. The same applies to HTTP without `If-Match`.

**Rejected.** The first fix gave a removal the version of its search, and a filter without a principal then starved beside grants to other users. It also outdated every connection, whatever its resource. Refusing a grant after any change of its user: tools add ACLs over several connections at once, and some clients do not reconnect. For the same reason, a grant without an effect no longer looks like a removal in the log.
Requiring `If-Match` for grants would break every script, while 503 is an answer that they already repeat. One version per user that each own command advances: an own removal would hide another's.

**Cost.** A server cannot tell a delayed request from a new one on an old connection, so it refuses both. Java and franz-go reconnect; librdkafka, sarama and kafka-python report one failure.
So does a connection that has outlived 8,192 changes which were not all its own, or a recovery of the metadata group.

**Tests.** `TestConnectionCannotUndoARevocationOfAnother`, `TestOwnCommandHidesNoEarlierRevocationOfAnotherConnection`, `TestDelayedGrantCannotFollowARemovalWithoutAMatch`, `TestDelayedRequestUndoesNoLaterChangeOfUsers`.

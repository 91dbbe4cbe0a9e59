# A recovery or restore undoes a revocation

**Found by:** the developers, who documented it.

**Symptom:** A revoked user exists again after `group recover metadata` from a node that was away, or after the restore
of an earlier backup.

**Cause:** No remaining copy has the revocation.

**Fix:** Partial. A node that returns with the revocation keeps its replica in `displaced/`. It repeats each deletion of a user or ACL,
and each password change, whose record has a higher term and offset than the recovered log's record for that key. Changes from after
the recovery therefore stay. Lost grants are not repeated, so a lost replacement of the only administrator leaves none.
The user is valid until the repetition, and for good if compaction has purged the tombstone.

While no node with the revocation returns, no fix is possible: the survivor's disk, or the backup, is the same with and without it. Disabling all users
would stop the clients of every healthy group. For the same reason, nodes that all missed a revocation accept the
credentials until one of them reaches a node that has it.

**Tests:** `TestReturningNodeRepeatsTheRevocationsThatARecoveryLost`.
`TestRecoveryFromAnAbsentSurvivorKeepsARevocation` is an expected failure.

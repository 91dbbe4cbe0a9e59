# A recovery or restore undoes a revocation

**Found by:** the developers, who documented it.

**Symptom:** A revoked user, password, ACL or admin certificate is valid again after `group recover metadata` from a node
that was away, or after the restore of an earlier backup.

**Cause:** No remaining copy has the revocation.

**Fix:** Open. While no node with the revocation returns, no fix is possible: the survivor's disk, or the backup, is the same with and without it. Disabling all users
would stop the clients of every healthy group. For the same reason, nodes that all missed a revocation accept the
credentials until one of them reaches a node that has it.

A node that returns with the revocation keeps its replica in `displaced/`, where `group print-displaced` shows it.

**Failed attempt:** That node repeated each deletion of a user or ACL, and each password change, unless the recovered log had
a later record with the same key. A model that had not written the code, testing the recovery fixes, found two regressions.
The attempt was undone before any release.

| Regression | Cause |
|---|---|
| A password was installed that had later been revoked, or had never committed | A returning log is only a prefix of the lost history. The repeated rotation then also superseded the revocation that a second node brought |
| An `acl add` from after the recovery was undone | Adding an ACL that exists writes no record for it. A repeated deletion of a user also removes the user's newer ACLs |

Repeating only deletions cures the first. For the second, a grant that changes nothing would have to write its record. Releases
0.3.0 and 0.4.0 write none, so the logs are the same whether or not an operator has confirmed the access since the recovery. An upgrade
would then remove access by a replica that was displaced months earlier.

Repeating only the deletion of a user whom no later record mentions would fail in the same way: a confirming `acl add` leaves no record. It would also stop, without
any command, a device that has worked since the recovery. A narrower version is possible, and was not built: let every grant write its record,
and repeat only deletions of users and certificate cutoffs, after a recovery by such a build. It would leave passwords and ACLs, which the lost history may have changed again.

**Tests:** `TestReturningNodeInstallsNoPassword` and `TestReturningNodeUndoesNoLaterGrant` fail with that attempt.
`TestDisplacedCatalogShowsALostRevocation`. `TestRecoveryFromAnAbsentSurvivorKeepsARevocation` and
`TestReturningNodeRestoresALostRevocation` are expected failures.

**Since then:** [Access fails closed](../access-fails-closed.md) replaces this behaviour.

# A recovery or restore undoes a revocation

**Found by:** the developers, who documented it.

**Symptom:** A revoked user exists again after `group recover metadata` from a node that was away, or after the restore
of an earlier backup.

**Cause:** No remaining copy has the revocation.

**Fix:** None is possible: the survivor's disk, or the backup, is the same with and without it. Disabling all users
would stop the clients of every healthy group. For the same reason, nodes that all missed a revocation accept the
credentials until one of them reaches a node that has it.

**Test:** `TestRecoveryFromAnAbsentSurvivorKeepsARevocation` is an expected failure.

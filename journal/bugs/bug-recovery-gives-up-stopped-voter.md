# A recovery gave up a voter that was only restarting

**Found by.** The project's own documents admitted it; a model that had not written the code then reproduced it.

**How it showed.** `group recover --force` ran while the only node with 100 of 101 records had its port closed. That node deleted
them when it returned.

**Cause.** A node counted as lost if a connection to it failed for 1.2 s. A replica that a newer membership left out was always
deleted.

**Fix.** Each silent node that any survivor's membership or catalog lists for the group must be named in `--abandon-nodes`,
learners included. A dry run still works without it, and says what is missing.

A replica that a recovery displaces now moves to `displaced/` in its data directory, unless the plan compared it and found it
redundant. Its records in memory and in the WAL are synced there before its tombstone is written. The existing quarantine would
not do: it is deleted as soon as a majority holds the group. The status warns, and `group print-displaced` prints the records.

**Cost.** Scripts must name the lost nodes. Displaced replicas keep their space, and erased values, until they or their topic are
deleted. A node with a full disk rejoins the recovered group only once it can write that directory.

**Tests.** `TestRecoveryRequiresTheIDOfEverySilentMember`, `TestStoppedVoterIsGivenUpOnlyByNameAndKeepsItsRecords`,
`TestDisplacedReplicaSurvivesAPowerLossAtAnyTime`, `TestRedundantCopyIsDeleted`.

The holder of a leader's gap [keeps its replica too](bug-abandoned-node-deletes-quarantine.md).

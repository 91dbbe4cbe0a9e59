# A restore was refused before finalization

**Found by.** A model that had not written the code, testing backups.

**How it showed.** The documents promised it, finalized or not.

**Cause.** It required cluster version 3, to keep out nodes that would create empty replicas.

**Fix.** It requires that every node runs such a release, and that the cluster version is at least the backup's.

**Tests.** `TestRestoreNeedsNewNodesButNoFinalization`.

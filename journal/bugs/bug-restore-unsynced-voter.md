# A restore ended before a voter had synced its records

**Found by.** A model that had not written the code, reading the fixes for backups. No release had it.

**How it showed.** In a test, `backup restore` succeeded while a voter had only written its backfill. A power loss and the loss of the
uploaded replica's disk would then have lost records.

**Cause.** The [fix for a broken link](bug-backup-broken-link.md) replaced "in step", which implies synced, with "no gap", which means written.

**Fix.** A voter that is not in step is asked which offsets are not durable, by repeating the idempotent request that created its replica.
Nodes of every release answer it.

**Cost.** One more request per poll for such a voter.

**Test.** `TestRestoreChecksEveryVoterAcrossABrokenLink`.

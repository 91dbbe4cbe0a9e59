# A node that missed a large user import refused logins for a minute

**Found by.** A model that had not written the code, testing large clusters.

**How it showed.** A node was down while 300,000 passwords were replaced. After its start it refused logins for 67 s, used 194 CPU seconds,
and reached 515 MiB with a `memory-limit` of 512 MiB. A wiped node took 44 s without any replacement. Release 0.3.0 had no catalog transfer.

**Cause.** The node copied a peer's catalog while it read the same records from its own replica. Each copy held all users, so the heap passed
the runtime's soft limit, and the garbage collector took the CPU.

**Fix.**

- No transfer starts or continues while the reader of the local replica has more than 4 MiB unpublished and has advanced within 5 s.
- Both share the memory of each user that the published catalog holds unchanged, for a transfer that finishes first.
- A replica that was behind its leader awaits that commit offset until it is published. Before, the catalog counted as current as soon as the
  replica was in step, so a revoked user was admitted while the reader applied the backlog. Without the transfer that would have lasted longer.

The first login now comes after 28 s, with 26 CPU seconds and 402 MiB, and on a wiped node after 7 s, all on a heavily loaded machine.

**Failed attempt.** Awaiting the commit offset only after a gap. A gap can be filled between two ticks.

**Cost.** A large backlog arrives at the rate of the backfill, and a transfer waits 5 s if that stalls. A node that has caught up refuses logins
while it needs more than 2 s to apply the backlog. A running node still holds its published users and their replacements at once.

**Tests.** `TestCatalogBacklogIsNotTransferredWhileTheReplicaIsRead`, `TestReplicaCatalogSharesUsersWithTheCopiedCatalog`.

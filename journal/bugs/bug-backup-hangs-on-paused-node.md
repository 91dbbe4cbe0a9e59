# A backup hung on a paused leader

**Found by.** A model that had not written the code, testing backups.

**How it showed.** `create` neither ended nor released its lock.

**Cause.** Only the response's header had a timeout.

**Fix.** A transfer in either direction fails after `--timeout` plus 5 s without a byte, and is retried at the current leader.

**Tests.** `TestStalledTransferEnds`.

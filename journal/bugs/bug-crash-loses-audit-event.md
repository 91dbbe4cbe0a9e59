# A crash lost the audit events of committed changes

**Found by** a model that had not written the code, reading the limits of the audit log.

**Symptom.** A node that was killed after a change had committed, and before its event had left the queue, kept no trace of who had made it. With a blocked destination, that window had no bound.

**Cause.** The event was written only after the outcome, and only from memory.

**Fix.** Before a change starts, the node writes it into a slot of a file in its data directory, and clears the slot once the destination has taken the event. The next process reports each remaining slot as `unknown`.

**Rejected.** A second event for the start of each change would change what every reader of the log counts. Waiting for the destination would cover only changes that were answered, and let a blocked log stop a revocation.

**A loss of power** lost them too, because neither file was synced. The slot is now durable before the change starts, and is cleared only after a sync of the destination:
the file of `audit-log` with its rotated predecessors, or standard error if that is a file. A pipe's reader is responsible for what it has taken.

**Cost.** A change waits for one synced write of 4 KiB, for at most 1 s on a stalled disk. The other syncs follow its answer. A crash just after the event can add an `unknown` duplicate.

**Open.** A destination that blocks for more than 256 changes leaves the further ones unprotected, and beyond 1 MiB drops and counts them. Any bound on the file has that limit,
unless a blocked log stops revocations. `TestEveryChangeBehindABlockedDestinationIsReportedAfterACrash` is an expected failure.

**Tests.** `TestChangeWhoseEventIsUnwrittenIsReportedByTheNextProcess`, `TestChangeIsReportedAfterALossOfPower`, `TestChangeThatACrashInterruptsIsAudited`, `TestNotificationFollowsTheQueuedLines`.

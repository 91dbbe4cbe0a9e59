# A crash lost the audit events of committed changes

**Found by** a model that had not written the code, reading the limits of the audit log.

**Symptom.** A node that was killed after a change had committed, and before its event had left the queue, kept no trace of who had made it. With a blocked destination, that window had no bound.

**Cause.** The event was written only after the outcome, and only from memory.

**Fix.** Before a change starts, the node writes it into a slot of a file in its data directory, and clears the slot once the destination has taken the event. The next process reports each remaining slot as `unknown`.

**Rejected.** A second event for the start of each change would change what every reader of the log counts. Waiting for the destination would cover only changes that were answered, and let a blocked log stop a revocation.

**Cost.** Two unsynced writes of 4 KiB per change, and a delay of at most 100 ms on a stalled disk. A crash just after the event can add an `unknown` duplicate.

**Open.** Neither file is synced, so a loss of power can still lose the last events. A destination that blocks for more than 256 changes leaves the further ones unprotected, and beyond 1 MiB drops and counts them.

**Tests.** `TestChangeWhoseEventIsUnwrittenIsReportedByTheNextProcess`, `TestChangeThatACrashInterruptsIsAudited`, `TestNotificationFollowsTheQueuedLines`.

# A stream of commands starved replica moves

**Found by.** A model that had not written the code, testing large clusters.

**How it showed.** While a script granted ACLs over 100 connections, a decommission of 12 replicas took 29 s instead of 3 s. On a larger
cluster, no replica moved until the grants ended. Release 0.3.0 has the bug too.

**Cause.** The metadata leader skipped reconciliation, and the retry of unconfirmed deletions, whenever a command was executing at the
one-second tick.

**Fix.** The tick queues the periodic command, also in a full queue, unless the previous one is queued or executing. The same decommission
takes 4 s.

**Cost.** A stream of commands shares the queue with up to one reconciliation per second.

**Test.** `TestCommandStreamDoesNotStarvePeriodicCommands`.

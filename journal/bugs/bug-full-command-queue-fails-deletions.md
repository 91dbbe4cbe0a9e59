# A full command queue failed deletions that had committed

**Found by.** A model that had not written the code, testing large clusters.

**How it showed.** Of 600 topic deletions over 400 connections, 258 and 292 got status 503 in two runs. Release 0.3.0, run beside it, failed none.

**Cause.** A deletion passes the metadata leader's queue three times: before the probe of the nodes, to commit, and to release the name. Each
step waited behind all newer commands, and a full queue refused it. A refused release became `outcome_unknown`.

**Fix.** Only the first step can be refused. Later steps run before new commands, in their own order of arrival. They stay bounded, because each
follows an admitted command or a periodic retry, and those wait behind them. No deletion failed in the same two runs.

**Cost.** When many unconfirmed deletions are confirmed at once, new commands wait for all of their releases. A request that waits for longer
than its timeout still fails: on an overloaded host, 245 of the 600 did.

**Test.** `TestFullCommandQueueFailsNoAcceptedDeletion`.

# Reporting appends that fail

`cluster status` listed known conditions: a node down, a full disk, an overload flag. Most faults that stopped appends
were none of these, so it said HEALTHY: a leader whose large packets were dropped, full producer tables, a sequence gap
that could not close, a compaction bound.

| Option | Verdict |
|---|---|
| One more condition per fault | Misses the next fault |
| A synthetic append per group | Writes to users' logs, and misses what depends on the producer or the size |
| Alert on the ratio of refusals (it existed) | One dead group among a hundred stays below 1%, and a stall refuses nothing |
| Record every outcome where it is delivered, and sample what has no outcome yet | Chosen. An unknown error is reported as `other` |

A successful append pays one nil check. Explanations are built only for a report.

- Three failures at least 0.9 s apart make a problem; fewer make a warning, so that one election does not. The cost: a client
  that fails less often than every 10 s gets only warnings and no alert.
- Redirections are not failures. A fenced epoch or a conflicting sequence is the client's error, and stays a warning. A sequence
  gap is a problem, since producers hang on it, but does not block a rolling restart, since one client can cause it.
- Wrong guess: the first sampler compared commit indexes within one term. With the live lane dropped, leaders step down after about
  5 s and are elected again, so the sampler now ignores terms, and the alert takes the maximum over the cluster.
- The simulator's first check waited 8 s for a stall under one leader, and never ran in 200 seeds. At 4 s it ran in 5 of 400.
  Its extra reports found a crash: a report directly after a stepdown read the former leader's state.

## One configuration per group

Retention used the newer of the catalog and the group's log, while the compaction bound, the followers' bound and the front ends
(`max.message.bytes`, the key requirement) used the catalog. Each replica now selects once, when either source changes. Rewriting the
published catalog was rejected: the metadata leader plans commands from it. A node without a replica of the group still validates
an HTTP append by its own catalog before it forwards it.

## A blocked log

The event loop wrote log lines itself, so a full pipe stopped the node. `O_NONBLOCK` would change a file description that other processes
share, and does nothing for a file on a hung disk. Lines now wait in a queue of 1 MiB; the newest are dropped, because the first ones name
the cause. A crash can lose the queued lines. The last error goes through the queue too, or a failed node would never exit.

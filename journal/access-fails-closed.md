# Access fails closed

## Problem

Two answers rested on the guess that a node which refuses connections has stopped.

- A starting node trusted its own users if most metadata voters refused its connections. Behind a rejecting firewall it admitted a user who had been revoked while it was down.
  Storing the version of a copied catalog closed one variant, and a failed or stalled disk reopened it.
- A revocation skipped every unreachable node. A running, isolated one still had the user ten minutes after the command had succeeded.

## A starting node

It admits no login until a metadata leader has confirmed its catalog. That deletes the count of refusing voters and the stored version of a copied catalog.
The second use of that version, which kept a restarted voter from confirming topic names by a catalog older than one that it had acted on, now uses the same confirmation.

The cost: a node that restarts during a metadata outage serves no authenticated client. Status and recovery stay open to the admin certificate, or nobody could repair the outage.

They were first open to operators with a password too, which looked like a harmless exception. It was not: an operator whose revocation had succeeded beside a stopped node
ran `group recover metadata --credentials keep` on that node when it started behind a partition. The password became valid on all three nodes, and the recovery fenced the two healthy ones.
A certificate could do the same, and cannot be refused, so its revocation does not count a stopped node as safe.

## A revocation beside a node that does not answer

In a fleet of 60 servers one is nearly always down, so "unknown unless all answer" alone would make success rare.
A stopped node and one behind a firewall look the same to the leader, and a stopped cluster and a firewall look the same to the node. One side must yield.

| Option | Outcome |
|---|---|
| Take a refused connection for a stopped process | The old guess |
| A lease from the metadata leader | Completes beside any node, but a metadata outage then stops every client of every healthy group |
| A lease from a majority of all nodes | Survives that outage, but stops healthy groups when half of the nodes fail. It needs bounded clock rates, and majorities that intersect while nodes are added |
| Peers remember a departure notice | A leader that heard the stop may never hear the next start, which another leader confirms |
| **The catalog records each start and graceful stop** | Chosen. It needs no clock, and covers patching. A crash leaves the outcome unknown until the node is back or decommissioned |

Those two leases were only reasoned about. [A lease from the leader of any group](bugs/bug-removed-node-admits-revoked-users.md) was built later, for the nodes that a revocation skips because they were removed.

A start record is the confirmation itself: a catalog that holds it holds everything before it. So if the catalog after a revocation says "stopped", every later process has the revocation.
Three details keep that true.

- Each record replaces a named predecessor, so that a delayed stop cannot overwrite the next start.
- A stop counts only in its own generation. A recovery can keep it and lose the start that followed.
- The node sends its stop to the other metadata voters in the task that stops it, and they repeat the command. Shutdown waits for nothing, and a lost notice only costs an unknown outcome.
  The first version did not repeat after an unknown outcome, and so lost the stop of the metadata leader.

The cost is one catalog record per start and stop, only with TLS. Grants and new users still skip unreachable nodes, which refuse them retriably.
An import continues after an unconfirmed page; otherwise one crashed node would leave all but 500 of 40,000 passwords unchanged.

## Requests that are already running

The watch that closes a revoked connection runs after the catalog is published, and a right was checked only when a request began. A long poll could thus return a record that was appended after `acl remove` had succeeded.
Each Kafka request now checks its login, and fetches, HTTP reads and uploads check their right again after waiting. Closing every connection of a user whose ACL changes was simpler, but
`acl remove 'truck-*'` would then reconnect the whole fleet.

## Recovery and restore

No surviving copy shows which revocations were lost, and repeating those of a returning node [failed](bugs/bug-revocation-lost-in-recovery.md). The operator chooses instead.
`reset` writes ordinary tombstones in batches, and raises the certificate cutoff to the caller's. It releases no producer names, so that a device whose user is imported again can still retry an append.

At first the reset was a second step of the recovery's HTTP handler. Two survivors then admitted a revoked user 34 times in 90 ms, and for good if the command line was killed 0.15 or 0.3 s after its start:
the recovery had committed, and nothing remembered the reset. Detaching the step from the request would have left the window, and a crash of the node.
Now the lineage entry that commits the recovery holds the cutoff. The metadata leader resets until the catalog records that recovery's generation, and no node admits a login before.
A later recovery from a copy without that record resets again, which is right, because the copy has the old users.

A restore had the same order, and its repetition answered "already restored" with exit code 0. It now resets before its last step, which keeps the settings of the new cluster.

# Undoing a deletion

## Problem

A deletion removed every replica within seconds, and a backup could be restored only into a new cluster. The remedy has to keep three guarantees: a deleted topic
acknowledges no append, its name can be reused at once, and erasure deadlines hold.

## Where the records wait

| Option | Outcome |
|---|---|
| Move each replica's files to a trash directory | Frozen files miss retention and `max.compaction.lag.ms`, lose the part that is only in the WAL, and get no repair or move, so a decommissioning would silently drop them |
| Keep the topic and reserve its name for a day | Scripts and Streams' reset tool delete and recreate at once. Purging on recreation would defeat the usual accident, in which a client recreates the topic within seconds |
| **Keep the groups running under a hidden name** | Chosen. Placement, repair, retention and compaction need no change |

Group records are never rewritten, because compaction could then drop a live group from a prefix of the log. Applying the topic record renames its groups instead.

Hidden topics are in the same map as the others. A separate map would hide them by construction, but every lookup of a group's topic would then need a second case, and
a forgotten one would crash. A forgotten filter can only show a name, because the groups themselves refuse clients.

That guess missed two cases. An HTTP tail took a sealed group for one without a leader, and waited until the purge instead of ending. The admin API checked ACLs against the hidden
name, so a denial of exactly `pii` did not stop a user with a wider grant from describing or compacting `pii~deleted-5`. Both now resolve a hidden topic as a deleted one with its public name.

## Stopping a leader that has missed the deletion

A purge is safe because a majority of the voters removes its replicas. Here they stay. A majority that merely knows of the deletion would still acknowledge the
entries of a leader that does not, and waiting for all voters would fail every deletion beside a stopped node. The seal therefore goes through each group's log, in the entry
that already carries retention settings to leaders with an old catalog. `TestLeaderWithAnOldCatalogServesNoUndoablyDeletedTopic` elects such a leader.

An undeletion keeps the name. Under a new name, a node with an old catalog would route the old name to the unsealed groups.

One topic can be deleted twice within the timeout of a confirmation, so a `Deletion` carries its catalog offset; otherwise the first one's late confirmation would free the name.

## Disk space

Keeping the records until the operator purges them would turn a deletion, the usual answer to a full disk, into no answer. A node purges by itself at twice its reserve, which is before it
refuses appends. A threshold in percent of the disk was rejected: a cluster that is steadily 90% full would silently have no undelete.

## Restoring one topic

It reuses the hidden state: new sealed groups take the backup's snapshots through the code of a full restore, and the last step is an undeletion. The mark that forbids an empty
replica is in the group record, because after compaction a node can see that record long before the topic's.

A transaction that was open in the snapshot loses its ID, and so aborts. In a running cluster its coordinator may since have committed it, with records that the backup lacks.

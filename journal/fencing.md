# Serializing recoveries, and fencing absent nodes

## Problem

`group recover` started a new generation from what the reachable nodes knew. Two recoveries that did not see each other could
therefore reach the same generation, terms, catalog versions and group IDs. When the abandoned node returned, the cluster tried
to merge it. Each case got its own inference:

- Terms came from the wall clock, so that the later recovery usually won. A wrong clock or a third recovery within 18 hours reversed that, and the scheme ended in 2043.
- The first term of a generation shifted its group IDs.
- A node that saw a catalog version that no catalog had forced the metadata group into the next generation.
- A group compared its stored settings with the offset of its topic's record, to guess whether they came from the other catalog.
- The metadata leader copied announced generations into the catalog, and before that each node kept them as tombstones.

Five known losses, wrong answers and duplicates remained, each a case in which the evidence for such an inference was missing.

## The rule

1. A data group's recovery commits its source and first term to the catalog before its replica exists, by compare-and-set.
2. A recovery of `metadata` has nothing to commit to. It appends a random ID to a lineage in the identity file, and nodes with different lineages do not work together.

## Options

| Question | Option | Why not, or why |
|---|---|---|
| Whom to exclude | List the abandoned nodes | A node whose registration the recovery lost is in no list, and two recoveries would exclude each other |
| | Change the cluster ID, as etcd's restore does | An absent node could not tell a recovery from a foreign cluster, so each would need an operator. Backups and `cluster-id` name the ID too |
| | **A lineage** | A prefix proves absence, and a fork proves two independent recoveries |
| How participants learn it | Each appends the ID, then the source recovers | The first participant fences those that have not stored it yet. After a failed command, it fences a majority that returns intact |
| | The entry lists its participants, and only the source stores it | One write, but every handshake carries all nodes and incarnations |
| | **Each stores the ID as prepared; the source's append commits** | A prepared ID is never sent and has no effect. A participant that crashes at any point appends it when it next meets the source |
| Where to compare | The transport's hello | The simulator replaces the transport, and a node without a cluster must be admitted, and checked again once it has joined |
| | A tag in every frame | No connection closes, but every frame pays for it |
| | **The heartbeat's handshake** | It already gates every other frame. A change of lineage rejects all accepted boots, so each pair repeats it |
| Terms that a lost catalog had recorded | Participants report each group's term for the new catalog | That is a second commit, and a crash before it loses the reports |
| | **One number** | The new `metadata` generation exceeds every term on every participant, quarantined data included, and later data recoveries exceed it |
| When a data recovery commits | Before the fills | A fill can fail after minutes, and would leave a generation without a replica |
| | **After them** | Fills only add committed records to the source's own gaps |
| How to mark fenced data | Rename the directory | Deferred blocks name their WAL by the directory |
| | A list in the identity file | A damaged identity would release the data for deletion |
| | **A file in each directory** | Its existence is the mark, even if it is unreadable |
| How to reset a diverged side | A command that fences it | Its group IDs and terms can equal the other side's, so the data could only be exported, which a directory that was moved aside allows too |

## What the first design missed

- **A prepared ID must be a set.** With one slot, a concurrent recovery that fails overwrites the ID of the one that commits, and its participants are fenced.
- **A participant can outlive its promise.** If it loses the source just after preparing, it can go on with returning nodes and recover a group in
  the old lineage. It therefore appends the ID only while all its terms are below the recovery's generation.
- **The lineage needs its own compare-and-set.** Two recoveries started 3 ms apart both committed: the second source appended the first one's ID, lost its
  connections, and fenced everyone as the only participant of its own. A plan's known term must now cover the last recovery in the lineage.
- **Forgotten groups moved into fenced data.** Their holders are almost always the absent nodes, so `group forgotten list` reads fenced directories too.
- **The recorded recovery must stop the earlier replicas.** Otherwise an abandoned majority that returns while the recovered replica is down
  acknowledges appends that are later displaced. An interrupted recovery thus leaves its group stopped until it is repeated.
- **A cluster in the middle of an upgrade cannot finalize** while a node is down, and cannot decommission that node while a group has no leader.
  The recovery therefore finalizes version 5 itself. That also keeps an earlier build, which knows no lineage, from connecting.

## What a test on real processes found

- **The status advised deleting a WAL that was in use.** A fenced source's deferred blocks refer to the fenced WAL until they are copied, and a group with one replica
  is healthy at once. With 194 MB still deferred, `rm -r` lost 145 of 400 acknowledged records. The warning now asks the deferral, as the quarantine's deletion does.
  Making the recovery wait for the copy was rejected: it took two minutes under load, and a crash would leave the same state.
- **Only the default plan looked at other fenced copies.** `--fenced-source` took a copy with 3 records without `--accept-loss`, beside one with 6. Both plans now
  share one comparison. It includes the copies that can only be read, which the nodes had left out of their reports, so that a plan said that no copy existed.
- **A recreated topic starts above its predecessor's terms**, which may be in a later generation, and the catalog's minimum term omitted that. Unless a participant had
  a replica, the recovery of `metadata` reached the same generation, and the only copy counted as another lineage's.

These held: kills of the source and the participants at random times during all three kinds of recovery, abandoned majorities that kept acknowledging, a participant that
changed the catalog in the old lineage after preparing, full disks while fencing, a damaged fenced WAL, and returning nodes of 0.4.0.

## Cost

A data recovery needs a metadata leader. A node that misses a recovery of `metadata` rebuilds all its replicas, needs space for both copies
until the operator deletes the fenced one, and a group whose majority was on such nodes needs a recovery too. All links close once when the
recovery commits. Nodes that an earlier release abandoned have no lineage, and are no longer merged: they must be wiped before the upgrade.

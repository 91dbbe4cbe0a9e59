# Peers need cluster version 4

## Problem

Five known wrong answers and outages needed a node of 0.2.0 or 0.3.0 in the cluster. The code had 58 comparisons of versions,
and each fix needed a second path for such a node.

## Options

| Option | Steps for the operator | Result |
|---|---|---|
| New builds run at version 2 or 3 among themselves until `finalize-upgrade` | Stop, install, start, finalize | Keeps every gate, and a rollback to 0.3.0 |
| Refuse directories below 4 | Upgrade through 0.4.0 | Old data would not open, and 0.4.0 has the bugs |
| Raise the directory to 4 when it opens | Stop, install, start | No gate below 4 is left. One wrong restart would end that node's way back |
| The same, after asking the seeds | The same | Chosen |

Before it changes a directory below version 4, a node reads the hello of each seed. If one runs an earlier release, it exits,
so a rolling restart stops at its first node, which can return to its release. If no seed answers, the node raises its
directory. Old nodes that return are then refused, which is a network partition to both sides, and ends when they are upgraded.

The catalog needs no format record for this: it is read as version 4 or later. Each group commits version 4 with its first
leader, so the apply rules of versions 2 and 3 stay. Tests still run groups at those versions to get their logs.

## Details that were not obvious

- Release 0.4.0 at version 3 accepts our hello, and takes a close without a verdict for a stopped node. It could then delete
  a topic whose majority runs. The refusal therefore sends a verdict, and reads the peer's before it closes.
- A node of 0.4.0 without a cluster says version 2. It is accepted, so that a disk can be replaced during the upgrade. With
  `cluster-id` it looks like a member of a version 2 cluster, and joins only through another node of 0.4.0, or after its upgrade.
- An empty directory does not ask the seeds. Seeds that start together have bound their ports but do not answer yet, so each
  new cluster would wait 3 s.

## An empty directory must not carry version 4

A new directory first got format 4. Every frame carries the sender's version and raises its receiver, so an empty node could finalize
a cluster of 0.4.0 at version 3, and thereby exclude its nodes of 0.3.0. Both ways were reproduced on real processes:

- A new server starts with this release, is refused, and gets the cluster's release. 0.3.0 refused the directory, and 0.4.0 joined with format 4.
- A wiped seed of 0.4.0 connects to the new server before it joins. The handshake accepts it, and the connection outlasts the join.
  The metadata group was left without a leader.

A node without a cluster now stays at format 2, as in every earlier release, and takes no bootstrap from a frame below version 4.
Closing the connection when the seed announces its cluster would also work, but would interrupt each valid join of such a node.
The refusal also told the operator to stop all nodes when only one, a wiped node of 0.4.0 with `cluster-id`, needed the upgrade.

## An abandoned node of 0.4.0

A recovery during the upgrade finalizes it. If the abandoned majority then returns with 0.4.0, the handshake refuses it, which is a lasting
partition: it acknowledged an append beside the running recovered group, and the record was displaced after its upgrade. Accepting such a
node would not help, since it can read neither a lineage nor a state of version 5. The plan therefore says to upgrade it before it starts.

## Wrong guess

Raising `version.OldestCluster` also raised the default of a group's state, which then wrote sections without a version. About
90 tests failed at once. A group without a version entry is at version 2, whatever its node runs.

**Tests:** `TestOlderReleaseUpgradesWithAllNodesStopped`, `TestRollingUpgradeFromTheRelease`, `TestHelloNeedsAFinalizedClusterVersion4`,
`TestEmptyNodeNeitherJoinsNorRaisesAnOlderCluster`.

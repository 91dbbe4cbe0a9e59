# Mounting a volume hid appends that the node had acknowledged without it

**Found by.** A model that had not written the code, testing the operator's tools. The guarantees had admitted it.

**How it showed.** A node restarted before its volume was mounted, and rejoined as if it had a new disk. A new topic with one replica got partitions there.
Mounting the volume hid their records. With two such nodes in turn and the third one stopped, the same happened to three replicas.

**Cause.** Nothing on the node tells a bare mount point from a replaced disk, which must rejoin by itself.

**Fix.** Its peers can tell.

- A node sends the mount point and the mount's root of its data directory in its handshake, and its peers store them with its position.
  An empty node is on a bare mount point if its mount is above the stored one, or, in a container, if its root ends with the stored root. Peers do not accept such a boot, and the node exits.
  The service manager restarts it, so it joins by itself once the volume is there. `--abandon-volume` lets it rebuild in that directory.
- A mount does not always show it. So for a day after a node registers a new incarnation, new topics and balancing give it no sole replica, unless no other node can take one.

**The first version had a gap,** which a model that had not written it found: it checked only nodes without a cluster. The mount point of every node that this bug had hit holds old data, which joined.
Peers now also refuse a boot on the bare mount point if they know its disk as superseded, or contradict it, and name that boot in their handshake.
An unknown incarnation with a cluster passes, because a peer may have missed a start with `--abandon-volume`.

| Rejected | Why |
|---|---|
| Store the mount in the catalog | After a reboot of all machines, which is when mounts fail, a member admits a new node before its catalog is loaded. Positions are replayed before the network starts |
| Compare file system IDs | They also differ after a replacement |
| Never give a rebuilt node a sole replica | It would stay empty in a cluster of such topics |
| Read the directory below the mount | It needs `CAP_SYS_ADMIN` |

**No fix is possible for the rest.** Take two histories on one file system. In the first, an operator deletes the data directories of two nodes in turn, creates empty ones, and waits each time until the cluster is healthy. Then the third node fails.
In the second, the operator moves those directories aside instead, and later mounts them over the new ones. Up to that mount, the nodes see the same. The first history needs them to acknowledge appends, and the second needs them to refuse.

A later check looked for a way out in the moved directories, and found that even a server which could see them has none. These two histories are equal in every byte, mount and message up to step 4:

| Step | Replacement | Late mount |
|---|---|---|
| 1 | Nodes 2 and 3 in turn: stop, move the directory aside, start on an empty one, wait until the cluster is healthy | The same |
| 2 | Create a topic with three replicas, and stop node 1 | The same |
| 3 | A producer appends | The same |
| 4 | The operator deletes the moved directories | The operator mounts them over the new ones, and starts all nodes |

The replacement needs an acknowledgement at step 3: a healthy cluster survives the loss of one node. The late mount needs a refusal: node 1 never received the record, and both copies are below a mount,
where no path leads. Refusing for a day after a rebuild would break the first history for that day, and the second after it. Only the operator knows step 4, and tells it by mounting the volume before the node's first start.

**The return is no longer silent.** In the second history the partitions had no leader, nothing said why, and `group recover` gave the appends up without a refusal. A witness now stores the disk that an earlier one displaces (`rollback/hidden_disks.go`).
The status names its directory while a partition without a leader has it as a voter, and a recovery needs `--accept-loss`. Restarting a node on its later directory brings every append back. Until then those partitions are unavailable.
Refusing the earlier disk was rejected: it may hold sole replicas, and its refusal brings no majority back. So was a search for the moved directory beside the empty one, which finds only one of the ways to move it.
`TestWitnessNamesHiddenDirectoriesUntilNoGroupNeedsThem`, `TestRecoveryWithoutAHiddenDirectoryNeedsConsent`

**Cost.** Three fields of cluster version 6. A node that moves from a volume to a plain directory, empty, needs the new setting once. Partitions with one replica are uneven for a day after a rebuild.

The same tester showed that an empty node with several directories compared only its first. It now sends and compares all of them.

**Limits.** Only Linux shows mounts. In a container whose host path is a bind mount of another directory, the bare root is unrelated to the known one. So is that of a new Kubernetes volume, which must rejoin by itself.
A peer that has never met the node on its volume admits it, if it answers first. [Recoveries and decommissions](bug-sole-replica-moves-to-an-empty-directory.md) were fixed later.

**Tests.** `TestNodeOnABareMountPointStaysOut`, `TestOldDataUnderTheMountPointStaysOut`, `TestVolumeIsMissingWhateverTheOrderOfDirectories`, `TestEmptyNodeRejoinsOnANewVolumeOrIfItAbandonsItsVolume`, `TestRebuiltNodeGetsNoSoleReplicaForADay`.
With processes and bind mounts, one node and then two nodes exited on their bare mount points, and every acknowledged append was readable afterwards.

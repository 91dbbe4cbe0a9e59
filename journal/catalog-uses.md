# What happens if the catalog is an hour old

`IsCatalogCurrent` meant "caught up once since the start", and a node without a link to the metadata leader kept its
copy for as long as the link was down. Three things changed.

- **A node copies the catalog from any peer** while its replica follows no leader. It compares versions every 250 ms, and
  reads the missing records from the peer's replica. The copy is in memory only, so the node keeps the tombstones of
  the replicas that it deleted by it. Writing the records into the replica would have needed a second source of commits beside Raft.
- **`IsCatalogCurrent` turns false again** when a peer has held a newer catalog for 2 s. It is never proof.
- **`GetConfirmedCatalog` is proof.** It reaches the leader through a peer if necessary. `ConfirmTopics` proves one topic's ID and
  group count without the metadata group. Its result is now [a type of its own](bugs/bug-definite-answers-from-an-old-catalog.md), because call sites kept skipping it.

A copy can therefore be an hour old only on a node that reaches no informed peer of this release. The table covers the uses of
`GetCatalog`, by package.

| Use | With an old copy |
|---|---|
| `node/metadata`: planning commands, deletions, the nodes that must apply a revocation | Runs on the confirmed leader, whose copy holds the whole log |
| `node/metadata`: a delayed request's precondition | The command is refused, and nothing changes |
| `node/metadata`: distributing settings | Follows the command's commit, and carries the version |
| `node/metadata`: bootstrap, registration, the check before finalization | The leader decides again; a node registers again |
| `node/group`, `node/retention`: settings | The newer of the copy and the group's log applies |
| `node/leaders`: membership | A change of the group's nodes needs a confirmed catalog |
| `node/replicas`, `node/routing`, `node/group`, `node/recovery`: `IsDeleted` | A deletion is final, so data is only kept longer |
| `node/group`: revoked owners, release times of names | They only grow; an append is refused that a newer copy would admit |
| `node/recovery`, `node/reuse`: deleting or reusing quarantined data | Needs a fresh catalog, or a comparison with a member; deletion also needs a confirmed majority |
| `node/snapshots`: a restore's groups | An unknown group is refused |
| `node/peers`, `node/indirect`, `node/health`, `node/routing`: addresses, racks, node states | A peer is reached later, or a worse successor is chosen |
| `node`, `node/leaders`, `node/producers`, `node/appends`, `node/grouploads`: limits, latency target, maintenance | The previous tuning applies, and leaders may be balanced during maintenance |
| `node/status`: readiness | Not ready while isolated or behind a peer |
| Any check of the cluster version | It only grows, so the older format is used |
| `auth`: logins and rights | **Revoked credentials work for existing topics** on a running node until it reaches an informed peer. Commands are authorized again by the leader |
| `httpapi`, `kafka`: appends and linearizable reads | The group's majority decides; a deleted topic has none |
| `httpapi`: local reads | **May serve a deleted topic,** except with `min_offset` during a partition |
| `httpapi`, `kafka`, `admin`: absence of a topic or partition | Confirmed, or a retriable error. Produce and Fetch get `UNKNOWN_TOPIC_OR_PARTITION`, which makes clients ask Metadata |
| `httpapi`, `kafka`: a topic's ID and group count | `ConfirmTopics`, or a retriable error |
| `httpapi`: mapping a key | The append is refused by the count in the group's log. At first, only a named producer's was |
| `kafka`: CreatePartitions, DeleteTopics | Confirmed, or a retriable error |
| `kafka/coordinator`: commits and fetches of offsets | `ConfirmTopics`, or a retriable error |
| `kafka`, `httpapi`: brokers, forwarding, log directories, reassignments, metrics | Hints and diagnosis |
| `admin`, `kafka`: the result of a command | Read after the copy reflects it; otherwise the outcome is unknown |
| `admin`: backup, `safe-to-stop` | Confirmed, or no definite answer |
| `admin`, `kafka`: lists and descriptions of topics, users, ACLs and settings | Confirmed if a metadata leader is known. **Otherwise they may lag,** because an outage must stay diagnosable; the admin API says so |
| `admin`: status, groups, nodes, consumer lag | Waits 100 ms for a confirmation, and then may lag |
| `admin`: recovery | Must work without a leader, and asks the replicas themselves |

# Creating topics took quadratic time

**Found by** a model that had not written the code, testing limits: 4,000 topics took 125 s. In [the limits benchmark](../limits-benchmark.md), 40 s created 2,200.

**Cause.** Each command did work for every group of the cluster, in four places:

| Where | Work |
|---|---|
| The plan | Built the whole layout, with a view, a slice and several map entries per group, to count each node's replicas |
| Each node's loop | Applied the catalog to every replica, sorted all group IDs, and scanned all routes. Any record did the first, even a new user's, so the bystanders paid too |
| Each node's catalog reader | Sorted the node's groups |
| The Kafka server | Built a second index of the topics by ID |

**Fix.** `Apply` maintains the sums that placement needs, and a creation lays out only its own topic (`controller/totals.go`). A `controller.Change` lists the groups that its records affect, and the loop visits those.
It also visits the replicas that depend on any catalog: those that it does not know, that have no term yet, whose log has newer settings, or that a recovery replaces.
A record about a node or the cluster settings, a peer's catalog and a new generation still visit all.

**Rejected.** Persistent maps for `Topics` and `Groups` would remove the last linear part, a copy of three maps off the loop, but they have 550 uses.
Planning several commands into one batch would hide the round trips of each, but every command's version check and answer assume that it is alone.

**Cost.** None measured. Placement is unchanged.

**Tests.** `TestCreationVisitsNoGroupOfAnotherTopic`, `TestTotalsPlaceGroupsAsTheWholeLayoutDoes`, `TestChangeNamesOnlyTheAffectedParts`, `TestChangeCoversEveryDifference`.

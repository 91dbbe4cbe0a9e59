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

That left several round trips per command, and a copy of three maps on each node. Creations that wait together therefore share one batch, up to 64. Each is planned on a draft with the records of those before it, and gets its own end offset.
If the append fails, a refusal that may follow from another's records becomes "unavailable".

**Rejected.** Persistent maps for `Topics` and `Groups` would remove the last linear part, that copy, which takes 1.3 ms off the loop at 25,000 topics. They have 550 uses.
Other commands share no batch, because many have further steps that assume their own catalog.

**Wrong guess.** The shared batch was expected to multiply the rate. With 64 clients, 20,000 topics took 28 and 46 s with it, and 59 and over 60 s without.
Most of the rest is the ticks of new replicas, about 7,000 of which are active at a time, and the garbage collector. A topic still costs about twice as much among 20,000 as among 2,500.

**Cost.** None measured. Placement is unchanged.

**Tests.** `TestCreationVisitsNoGroupOfAnotherTopic`, `TestTotalsPlaceGroupsAsTheWholeLayoutDoes`, `TestChangeNamesOnlyTheAffectedParts`, `TestChangeCoversEveryDifference`, `TestConcurrentCreationsShareBatches`, `TestFailedSharedBatchConfirmsNoRefusal`.

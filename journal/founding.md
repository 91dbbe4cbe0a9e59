# Who may found a cluster

**Problem.** A wiped sole seed has the disk, the flags and the messages of a first start, so a repeated `cluster init` [founded a second cluster](bugs/bug-second-cluster.md)
while the others were down. No protocol can tell the two apart. One of two configurations must therefore be refused: a sole seed that is alone, or one that has peers.

| Option | Result |
|---|---|
| A node with `seeds` founds only with a peer | It breaks every single node that lists itself. A wiped seed and one new node still found a second cluster, and so does a grown node without `seeds` |
| `cluster init --single-node` | It breaks every script for a single node, and one that is repeated after a growth has the bug again |
| **A node that can found a cluster alone admits no second node** | Chosen. Single nodes, `pacelog dev` and the documented installation do not change |

A single node grows after a restart with its `cluster-id`, or with more seeds. `cluster init` refuses a sole seed with connected peers, because a cluster of one node would
give its topics one replica without notice. A larger cluster that already has a sole seed keeps working and admits nodes, so that it can upgrade and replace a disk; its status
warns, and `finalize-upgrade` is refused. Nothing keeps an operator from removing the `cluster-id` again, except that warning.

## Two processes with the first seed's ID

Each could store its own bootstrap, with the voters that it had reached. With a sole seed, each then had a working cluster of several nodes; the rule above ends that. With several seeds,
each shared its bootstrap with any other seed, so each could win one. With two nodes, the founder was the only voter and needed nobody.

| Option | Result |
|---|---|
| Choose the voters from the seeds alone | Both processes found the same cluster, but two seeds start with one voter, and the first voters ignore other racks |
| Wait until all seeds have stored the bootstrap | A restarted node cannot tell whether that has happened |
| **Share it only with the second seed, until that has stored it** | Chosen: that seed stores one bootstrap, so it decides |

The first version delayed the founder's replica of the metadata group until then. That changed who leads first in every cluster, and three tests with fixed seeds failed. Only a sole
voter needs the delay, since no other node knows the cluster.

**Left.** If every seed loses its disk while no member is reachable, only `cluster-id` prevents a second cluster.

**Tests.** `TestWipedSoleSeedThatStartsFirst`, `TestSoleSeedFoundsNoClusterOfSeveralNodes`, `TestFoundingNeedsTheSecondSeed`.

# Placement

## Problem

Placement has to meet four goals at once: no rack holds a group's majority; replicas and first leaders are
even; a node has few peers, because each peer splits its batches and costs packets; and a change to the cluster
moves little data, because a replica is 2 to 10 GB. It must be deterministic, and quick for 20,000 groups.

## Options for bounding the peers

| Option | Verdict |
|---|---|
| Least loaded nodes, no bound | Built (distance "none" below). Nearly every node becomes a peer: 55 of 59, and 191 of 199. |
| Fixed cells of about 15 nodes | Not built. The bound is strict, but growth needs a stored cell per node, and splitting a cell moves half of its data. |
| A budget of peers per node, filled greedily | Not built. The 3-replica topics use up the budget with triangles, and a later 5-replica topic finds no five mutual peers. |
| A ring, with a group's members at most a distance D apart | Chosen. At most 2D peers, no stored state, and a new node changes only its neighbourhood. |

The ring order must interleave racks and survive growth. Interleaving by rank (all first nodes, then all second
nodes) puts a batch of new nodes side by side, out of reach of the old data. So a rack's n-th node lies at the bit
reversal of n, and each rack is rotated by a multiple of the golden ratio. The distance is a preference ranked
below the rack rule, so very uneven racks get more peers and never a rack majority.

## Choosing D

All figures in this section are simulation: the production `Plan` and `Reconcile` against a model in which a
move finishes in one step (`go test ./internal/controller -run '^$' -bench PlacementQuality -benchtime 1x`).
Three quarters of the groups have 3 replicas and the rest 5. The steps follow each other: create, one node
joins, one node stays dead, then it returns and the cluster doubles. Ranges are over all nodes.

60 servers in 15 racks, 2,000 groups. The fewest possible moves are about 115, 115 and 3,500.

| D | Peers | Replicas | Join: moves | Dead node: moves, replicas | Doubling: moves, peers |
|---|---|---|---|---|---|
| 4 | 8 | 115 to 118 | 137 | 173, 109 to 123 | 3,476, 8 to 15 |
| **8** | 16 | 116 to 117 | 121 | 160, 112 to 120 | 3,511, 15 to 27 |
| 16 | 30 | 116 to 117 | 111 | 115, 114 to 118 | 3,595, 32 to 47 |
| none | 55 to 56 | 116 to 117 | 111 | 115, 115 to 117 | 3,639, 74 to 97 |

With 3 racks of 20, D = 4 is worse: a dead node causes 261 moves and leaves 108 to 131 replicas, against 169 and
113 to 121 with D = 8.

200 servers in 50 racks, 20,000 groups, D = 8: 16 peers (191 to 196 without a bound), 348 to 352 replicas and
exactly 100 first leaders per node. A join takes 345 moves, a dead node 376, and doubling 34,608.

A smaller D concentrates a failure: the dead node's leaderships and replicas go to 2D neighbours, and the
excess then spreads in a second wave of moves. A returning node has 2D catch-up sources; since the receiver's
disk is the bottleneck, 16 sources each give a sixteenth of one disk's bandwidth.

## What each change gained

- **No move to a node above the mean while one below it still receives.** Without this rule, old nodes traded
  replicas among themselves whenever the new ones were at their limit of concurrent moves, and passed them on
  later. Doubling 60 servers took 4,517 moves, and takes 3,511 with it (no bound on peers: 5,457 and 3,639;
  200 servers: 38,790 and 34,608). The first guess was that the ring forced the extra hops; the unbounded
  placement being the worst showed otherwise.
- **Load within the topic is compared before total load.** By total load alone, a new and busy topic would land
  on a new and empty node.
- **A new topic is refined before it is written,** with the code that rebalances. It then needs no move.

## Known limits

- Load is the count of replicas, not bytes or traffic. Leader balancing handles traffic.
- Two neighbours may differ by one replica plus 1/32, and such differences add up along the ring: a node that
  joins 200 others settles at 327 replicas beside a maximum of 352.
- Growth stretches old groups, which are not moved just to shorten them: doubling leaves up to 28 peers.

# Placement

## Problem

Placement has to meet four goals at once: no rack holds a group's majority; replicas and first leaders are
even; a node has few peers, because each peer splits its batches and costs packets; and a change to the cluster
moves little data, because a replica is 2 to 10 GB. It must be deterministic, and quick for 20,000 groups.

## Options for bounding the peers

| Option | Verdict |
|---|---|
| Least loaded nodes, no bound | Built (distance "none" below). Nearly every node becomes a peer: 56 of 59, and over 190 of 199. |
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
| 4 | 8 | 116 to 117 | 136 | 181, 109 to 124 | 3,469, 8 to 14 |
| **8** | 16 | 116 to 117 | 113 | 157, 113 to 120 | 3,513, 16 to 28 |
| 16 | 30 | 116 to 117 | 111 | 115, 114 to 118 | 3,595, 31 to 46 |
| none | 56 | 116 to 117 | 111 | 115, 115 to 117 | 3,639, 73 to 97 |

With 3 racks of 20, D = 4 is worse: a dead node causes 264 moves and leaves 108 to 129 replicas, against 164 and
112 to 121 with D = 8.

200 servers in 50 racks, 20,000 groups, D = 8: 16 peers, 349 to 351 replicas and exactly 100 first leaders per
node. A join takes 340 moves, a dead node 369, and doubling 34,622.

A smaller D concentrates a failure: the dead node's leaderships and replicas go to 2D neighbours, and the
excess then spreads in a second wave of moves. A returning node has 2D catch-up sources; since the receiver's
disk is the bottleneck, 16 sources each give a sixteenth of one disk's bandwidth.

## What a peer costs

Real processes in the lab, without limits: 30 nodes in 15 racks, 990 groups, 15,000 appends/s for 5 s, data on
tmpfs, `peerDistance` changed at build time. The three variants ran alternately, three times.

| D | Peers, at most | CPU per append, µs | p99, ms |
|---|---|---|---|
| 2 | 4 | 813, 1,317, 1,244 | 92, 30, 25 |
| 8 | 16 | 635, 1,343, 1,633 | 623, 33, 47 |
| none | 28 | 1,119, 1,688, 1,578 | 124, 35, 129 |

The medians point the expected way (no bound costs 27% more CPU than 4 peers, and 16 peers 8% more), but the ranges
overlap: the 32-core machine was shared, with a load average above 100. A single run at 30,000 appends/s in the
lab profile, on the same saturated machine, showed no such order in CPU (657, 670 and 615 µs). So D = 8 rests on the
simulation above, as the smallest distance whose moves stay near the minimum. The CPU gain is not established,
and needs a quiet machine.

## What each change gained

- **A follower's cost includes the groups that it already shares with the leader.** On 6 nodes with 2,000 groups,
  a leader shared 80 to 253 of its groups with a peer, so its failure would load the successors unevenly. As a
  tie-break after load this was worse (60 to 273), because load alone decides every second group. Added to the
  load, it gives 166 to 168, and a join at 60 servers fell from 121 moves to 113.
- **No move to a node above the mean while one below it still receives.** Without this rule, old nodes traded
  replicas among themselves whenever the new ones were at their limit of concurrent moves, and passed them on
  later. Doubling 60 servers took 4,517 moves, and 3,511 with it (no bound on peers: 5,457 and 3,639;
  200 servers: 38,790 and 34,608). The first guess was that the ring forced the extra hops; the unbounded
  placement being the worst showed otherwise.
- **Load within the topic is compared before total load.** By total load alone, a new and busy topic would land
  on a new and empty node.
- **A new topic is refined before it is written,** with the code that rebalances. It then needs no move.

## Placement by bytes

With Zipf keys and equal counts, 60 servers stored 2.7 to 4.1 GB, and a rack is in step only when its busiest server is.
The figures are from the model (`go test ./internal/controller -run Offloads -v`): 40,000 keys with Zipf 0.8, five seeds,
and the higher of traffic and size on the busiest server, as a multiple of the mean.

| Option | 2,000 groups on 60 servers | 400 on 12 |
|---|---|---|
| Counts only | 1.51 to 1.76 | 1.13 to 1.26 |
| Exchanges of two followers | 1.14 to 1.24, in 326 to 576 moves | 1.06 to 1.08, in 2 to 10 |
| One-way moves of followers | 1.08 to 1.101, in 125 to 309 | 1.05 to 1.08, in 1 to 4 |
| **The same, and of leaders as the last choice** | 1.08, in 125 to 307 | 1.05 to 1.08, in 1 to 4 |

Exchanges came first because they keep the counts and so need no stored state. But the busiest group is half of a server's
load, and that server needs far fewer replicas, not only lighter ones. A one-way move is recorded in the voters record as an
offload, which still counts for its origin. Balancing by count therefore never undoes it, even on a new metadata leader
that has no measurements yet, and the record disappears with its topic.

The metadata leader asks each node once a minute for the groups that it leads. Announcements would have carried every
load to every node.

One run with 12 real processes (`bench/scenarios/placement.yaml`, rounds of 1 s): 3 moves lowered the busiest server's
traffic from 1.12 to 1.06 times the mean, and its stored bytes from 1.06 to 1.03.
Replica counts stayed constant for the remaining 35 s, and no leader changed.

## Unequal disks

With a 400 MiB and a 2,400 MiB disk in each of three racks, equal counts filled the small disks, and 49% of the appends failed at 29% of the capacity.

| Option | Verdict |
|---|---|
| Equal counts until a disk is nearly full, then moves | Not built. It keeps the traffic even for longer, but moves data at the worst time, and loses the race against a fast load |
| Shares by free space | Not built. Free space follows placement, so the two would oscillate |
| An operator's weight per node | Not built. It is one more thing to forget |
| **Shares by the size of the file system** | The same cluster placed 17 and 103 groups per node, and no append failed until the test ended at 51% (one run) |

Each node registers the size in the catalog, so a new metadata leader plans the same. Weights are rounded to 1/64 of the largest disk: exact ones would let a difference
of a few blocks decide every tie that now spreads a leader's groups over its peers. A move is allowed if (target count + 1) / weight is below source count / weight,
which is the previous rule at equal weights, and lowers a convex sum, so balancing ends.

The cost: traffic follows the replicas, so a server with six times the disk gets six times the writes. The rack rule still comes first, so a rack of small disks fills first.

## The rate of moves

Planning runs once a second and allowed four moves per receiver, however small: 3.5 moves/s at 3 kB/s.

| Option | Verdict |
|---|---|
| Plan again as soon as a move ends | Not built. A step visits every group, which is too much at 20,000 |
| A window that doubles while moves finish | Not built. The planner would need state, and the first large groups would all start at once |
| Sizes in the leaders' announcements | Not built. Every node would receive every change |
| **Sizes from a round of calls, every 5 s while moves are planned** | 98 moves/s per receiver for 2,000 nearly empty groups, at a p99 of 10 ms (one run) |

An unmeasured group counts as a large one, so the first step starts four moves as before.

A receiver that fills or fails before it votes is replaced: by the old voter if that may stay, otherwise like a repair. A receiver that is only restarting
also counts as failed, and loses its partial copies. That wastes at most its moves in progress.

## Moves that follow each other

In two audit runs with repeated changes between 3 and 5 replicas, moves had not ended 90 s after the last fault. They do end. A leader that a joint membership removes waits for its minute. If the placement has
changed meanwhile, its successor may be removed by the next step, and waits another.

In virtual time, 5 or 7 nodes with 9 groups got 12 to 14 rounds of 2 to 6 s, each with a new placement, forced transfers and a fault. The figures are the time from the last fault until all groups had their placement.

| Placements | Runs | Over 90 s | Longest |
|---|---|---|---|
| `--replicas` alternates between 5 and 3 | 64 | 0 | 60 s |
| Random assignments of 5 and 3 nodes | 48 | 19 | 119 s |
| **The same, and a successor that the placement keeps is preferred** | 48 | 6 | 114 s |

In four of the last six, the second move replaced all three voters, so no such successor existed. The other two had one; the preference ranks below overload and quarantine, which is the probable cause.
Waiving the minute for a removal was rejected: an operator's repeated commands would make the leader flap, and a joint membership serves meanwhile.

## Known limits

- A new metadata leader measures for 10 minutes first, and does not know which groups moved recently.
- One group without a leader, or with a replica that is not in step, suspends all moves by bytes.
- Repairs and new topics choose servers by weighted count; moves by bytes correct that afterwards.
- Two neighbours may differ by one replica plus 1/32, and such differences add up along the ring: a node that
  joins 200 others settles at 328 replicas beside a maximum of 351.
- Growth stretches old groups, which are not moved just to shorten them: doubling leaves up to 29 peers.

# Work that grows with the cluster

With 100 replicas per server, a server's cost should not depend on the number of servers. At 600 servers, an idle one
sent 7.7 times the bytes that it did at 60. It now sends 1.2 times as many.

```sh
go run ./test/cmd/pacelog-sim scale --servers 60 --groups 2000
go run ./test/cmd/pacelog-sim scale --servers 600 --groups 20000   # about 10 minutes and 25 GB
```

## Results

One run each, with `GOMAXPROCS=3`, `GOMEMLIMIT=28GiB` and `--cpu-profile`. Each cell is 60 servers / 600 servers, per
server and for the whole step. A rack is four servers. "Before" is 038dc71 with the new steps, "heartbeats" adds sparse
heartbeats and digests (9648a48), and "scans" also removes the scans (b014ce4).

| Step | Code | CPU ms | Frames | kB sent |
|---|---|---|---|---|
| Idle for 10 s | before | 40.8 / 259.7 | 2632 / 9051 | 374 / 2865 |
| | heartbeats | 35.4 / 114.6 | 2518 / 2835 | 162 / 189 |
| | scans | 31.4 / 93.4 | 2509 / 2834 | 162 / 190 |
| Ten appends per group in 1 s | before | 47.1 / 124.0 | 1030 / 1669 | 305 / 607 |
| | heartbeats | 56.0 / 143.0 | 1030 / 1034 | 307 / 314 |
| | scans | 50.8 / 94.6 | 1029 / 1043 | 307 / 314 |
| A rack loses power, until all groups are led | before | 13.3 / 84.5 | 294 / 927 | 21 / 232 |
| | heartbeats | 12.4 / 36.1 | 298 / 363 | 21 / 35 |
| | scans | 14.4 / 83.5 | 295 / 364 | 21 / 35 |
| It restarts, until it holds every record | before | 22.3 / 89.5 | 377 / 308 | 55 / 164 |
| | heartbeats | 17.3 / not run | 427 / not run | 59 / not run |
| | scans | 15.9 / 36.0 | 414 / 464 | 58 / 68 |
| All groups are created | before | 25.9 / 293.8 | 623 / 12119 | 252 / 2817 |
| | scans | 27.2 / 398.6 | 649 / 13649 | 252 / 2824 |

| Virtual seconds | Before | After |
|---|---|---|
| From the power loss until all groups are led | 0.72 / 0.72 | 0.74 / 0.70 |
| From the power loss until every server takes the rack for down | 1.12 / 1.62 | 1.22 / 1.11 |
| From the restart until the rack holds every record | 0.37 / 0.37 | 0.37 / 0.35 |

With heartbeats at 1 s, detection takes 0.6 to 1.7 s, depending on their phase. That is still so at 60 servers.

Virtual times and traffic are deterministic. CPU time is that of the whole process on a loaded machine. It includes the
simulator, garbage collection and, except when idle, the model's checks, and it excludes sockets. The profiles give the
nodes' own share (`-focus runBatch -ignore 'checkBatch|BuildReport|endpoint..Send|gcAssist'`):

| CPU ms in the nodes' tasks | Before | After | Of which `TickGroups`, after |
|---|---|---|---|
| Idle | 29.2 / 171.4 | 23.0 / 65.8 | 3.7 / 11.1 |
| Appends | 25.8 / 71.4 | 28.5 / 50.5 | 5.3 / 11.4 |
| Power loss | 8.0 / 32.0 | 9.5 / 24.0 | 4.2 / 10.1 |
| Restart | 10.7 / 42.8 | 8.3 / 18.0 | 1.7 / 4.2 |

CPU time at 600 servers is thus still 1.8 to 2.9 times that at 60. `TickGroups` visits 100 replicas at both sizes, and
grows by as much. The likely cause is that 600 simulated servers share one core's caches. That is an inference: no
cluster of 600 machines was measured.

## Heartbeats

Placement keeps a node's groups on a few neighbors, with which it exchanges heartbeats every 100 ms. It sent all other
nodes one per second, because its Metadata names only leaders that it hears itself.

| Option | Why not |
|---|---|
| Keep them. This entry first said that routing needs them | That was wrong: it needs direct evidence only when there is a reason for doubt |
| Only lengthen the interval | Metadata would name a dead leader for 10 s |
| Let the metadata leader publish liveness | Routing must work while that group is down |
| Believe a neighbor's report | One broken link would take a running node out of every Metadata response |

Only the following was built:

- A node sends at most 64 of these *sparse* heartbeats per second, so each peer gets one per 10 s at 600 servers. Up to
  65 nodes, and before cluster version 3, the interval stays 1 s. So it does between a leader and its learners.
- A node whose peer is 250 ms late reports it to all nodes. Each probes that peer, and takes it for down only if its own
  probe goes unanswered for 600 ms. The report is a probe too, so the reporter finds every other lost node, and its own
  isolation.
- Each node also keeps fast heartbeats with the live node that has the next ID. Every failure or partition cuts that
  ring, also that of a node without replicas.
- A node probes once per second any peer to which it sends something else. A lost announcement so reveals a broken link
  to the sender, and through its report to the receiver.
- The transport sent its own keepalive on every idle connection, which the simulator does not model. It would have
  replaced each saved heartbeat, so it is suspended for sparse pairs.

The rules for witnesses are unchanged. Nodes that share a group still see each other's WAL position every 100 ms, every
node checks every boot, and a position reaches about as many other nodes per second as in a cluster of 65.

What it costs, above 65 nodes:

- A broken link between two nodes that send each other nothing is noticed only after the sparse interval.
- The cluster's clock follows a step of most nodes' clocks within that interval, and not within a second.
- A report costs its sender one frame to every node and one answer, at most four times a second.

Check with real sockets, one run: 72 processes on loopback, six of them 3d63ece at first. No peer went down while the
cluster was idle, mixed or finalized. After finalization, all 71 others took a node for down within 1.21 s of SIGSTOP
and 0.06 s of SIGKILL.

This work also fixed a bug. Two nodes that stopped sharing a group went to the 1 s interval at once, although their last
heartbeats had announced 100 ms, and took each other for down. A longer interval now applies only once it is announced.

## Other work

| Work | Now |
|---|---|
| Each leader repeated all announcements to every peer every 5 s | From cluster version 3, a heartbeat carries an 8-byte digest, and the peer asks on a mismatch. A match still removes an excluded replica. This is the whole saving in bytes at 60 servers |
| Each accepted boot sorted the routing table | Routes are indexed by announcer |
| The metadata leader compared every placement with every member | Linear while nothing differs. Members and followers are found by binary search |
| A catalog change scanned all routes, groups and nodes on the loop | Routes only after a creation or deletion, nodes only after a node's change, groups off the loop |
| Each WAL write, read round and tick scanned all peers | Lists of the peers concerned. All peers are visited once per second |
| Decommissioned nodes got heartbeats forever | They get none once stopped. They stay in the table, for their WAL positions |

## What still grows

- Every node holds a connection to every other, the whole catalog and every route. Creating a group or changing its
  leader costs one message per node.
- The metadata leader replicates to every node: 2,000 frames per second at 600 idle servers, against 364 at 60. Its
  `Reconcile` takes 25 ms per second for 20,000 groups on 200 servers, off the loop.
- While a node is down, the search for an indirect route lists all live peers four times per second.
- Each tick scans the local replicas, each segment write scans the group's files, and each base or checkpoint encodes
  the group's recent producers on the loop. None of these depends on the cluster's size.

## What failed

- Skipping the model's checks outside the idle step: the simulator learns the catalog from them, and the first commit
  that it misses is a violation.
- The first run with 600 servers had not finished the idle step ten minutes after its start. A profile at 150 servers
  showed 36% of that step in the simulator's own `checkReadyNode`. The command now skips it, and `CheckInvariants`.

## 200 processes

On 3c06bf10, creating 48,000 groups on 200 local nodes timed out. The suspect was the announcements, which cost groups times nodes. That guess was wrong: the timeout came from the placement.

```sh
bench/idle/many_nodes.py bin/pacelog --directory /dev/shm --phase-seconds 5 --timeout 140
```

200 nodes in three racks share an otherwise idle machine of 32 cores (AMD EPYC) with the load generator. Each has `GOMAXPROCS=2`, a `memory-limit` of 512 MiB and its data on tmpfs.
One topic has 2,000 groups and gets 2,000 appends/s. The other has 48,000, from one command. The versions alternated, three runs each.

**3c06bf10** formed a cluster in 3.5 to 5.5 s. In all three runs `topic create` timed out, and the phase had not ended after 134 s. The script does not repeat the command, and the RSS of under 13 GiB
suggests that the topic was never written. **174da9dc** passed all three; CPU time and RSS are sums over the nodes:

| Phase | Seconds | CPU seconds | RSS at its end, GiB |
|---|---|---|---|
| Formation | 6.1, 4.9, 3.8 | 140, 105, 89 | 10, 10, 9 |
| Creation, until healthy | 26.3, 11.7, 13.4 | 577, 254, 292 | 40, 29, 30 |
| Idle | 5.1 | 28, 27, 28 | 41, 31, 31 |
| Load, with the clients' start | 5.2 | 94, 94, 99 | 41, 32, 32 |
| SIGKILL of 66 nodes, until node 1 names a live leader for every group | 4.2, 5.0, 4.3 | 110, 128, 116 | 29, 27, 27 |
| Their restart 5 s later, until healthy | 19.4, 16.7, 18.4 | 552, 462, 504 | 48, 42, 43 |

All 223,977 acknowledged records were read back, and no append was refused or uncertain. **The p99 was far above 50 ms:** up to 1.5 s in the windows of 5 s around the kill, and 1.1 to 1.5 s in the worst one of the return.
It was 4 ms in the last window. The load before the kill was too short to give a steady p99. The first run's creation took twice as long as the others, for an unknown reason.

9473b931 passed three more runs, and 3c06bf10 timed out in each between them. Creation took 31.2, 13.7 and 11.9 s, the elections after the kill 4.2 to 4.3 s, and the return 23.6, 16.5 and 19.4 s.
The worst p99 was 2.0, 1.5 and 1.4 s, and all 233,076 records were read back.

### Where the time went

At 60 nodes with 15,000 groups, nothing stood out: on five cores the creation took 9 s, and receiving announcements was 5% of its profile. One run at the full size on 12 cores, before the changes to the placement,
took 96 s to create the groups. Two thirds of the samples from ten nodes were in `Plan`, which runs only on the metadata leader.

The greedy placement leaves 720 to 776 replicas per node, and `balanceLoad` evens them out in thousands of moves. For each move it scanned all 750 groups of about 40 sources, because every server of the same rack counts as near.
The planner's benchmark had racks of four, where the same topic takes 1 s. `BenchmarkPlan48000GroupsInThreeRacks` now covers large racks.

| Change | Gain by itself |
|---|---|
| Remember the pairs of servers without an allowed move. Not kept | Still above 25 s of wall time. Each move changes the groups of four servers, and so invalidates their entries |
| Skip targets beyond twice the span of the source's groups | Planning takes 11 CPU s in place of 46 |
| Also skip other racks if none has room for any of those groups (`controller/move_range.go`) | 2.0 to 2.4 s in place of 11. Half of that is the greedy pass |
| The table of views points into the routes, and a membership has no spare capacity | 360 live bytes per route in place of 525, for 50,000 routes. No gain in RSS was visible at 60 nodes |
| The Kafka server parses the brokers' addresses once per catalog, and not at each change of a leader | It was 2% of the profiles at 60 nodes. The gain was not measured by itself |

The planning times are single runs on a loaded machine. A checksum of the placement is the same before and after for five layouts. Computing the ranges costs `BenchmarkReconcile20000Groups` 28 ms in place of 24, off the loop.

### What stands in the way

The failover and the return use 26 to 28 of the 32 cores, so the machine limits them: a node gets a seventh of a core, and needs about 0.9 CPU s for the failover and 2.5 for the return. Separate machines were not measured.
These shares are from the run on 12 cores, for ten surviving nodes:

| Work | Grows as | Failover | Return |
|---|---|---|---|
| Receiving announcements | Groups times nodes | 20% | 10% |
| Sending frames, with heartbeats and probes | Up to nodes squared | 18% | 28% |
| Dialing each dead node four times per second | Nodes squared | 18% | Under 2% |
| Planning leader transfers | Local leaders | 5% | 9% |

- No single cause is left. Announcements to nodes without a replica could be collected for a tick, which would delay those nodes' Metadata. That was not built.
- Each node's restart changes the catalog, and every node then visits all its replicas in `ReconcileGroups`: 5 to 10% of a return at 60 nodes. It was left, because a replica's effective settings depend on the catalog's version.
- Each node holds about 1 kB per group of the cluster, in the catalog and the routes, and the collector [allows four times as much garbage](garbage-collector.md). Nodes that share a machine therefore need a `memory-limit` that fits their number.

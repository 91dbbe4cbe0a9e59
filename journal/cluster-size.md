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

# Work that grows with the cluster

With 100 replicas per server, a server's cost should not depend on the number of servers. It does. This entry measures
by how much. **None of the changes below is built.**

```sh
go run ./test/cmd/pacelog-sim scale --servers 60 --groups 2000
go run ./test/cmd/pacelog-sim scale --servers 600 --groups 20000   # about 10 minutes and at least 24 GB
```

One run each at 1fb27d8, with `GOMAXPROCS=4`, `GOMEMLIMIT=40GiB` and `--cpu-profile`. Each cell is 60 servers / 600
servers, for the whole step. A rack is four servers at both sizes.

| Step | Virtual seconds | CPU ms per server | Frames per server | kB sent per server |
|---|---|---|---|---|
| All servers registered | 1.360 / 1.355 | 2.1 / 8.4 | 63 / 63 | 50.2 / 412.4 |
| All groups created and led | 0.155 / 0.260 | 26.3 / 269.2 | 644 / 12853 | 251.8 / 2824.7 |
| Idle | 10.000 / 10.000 | 43.2 / 276.1 | 2639 / 9053 | 374.4 / 2865.9 |
| One append acknowledged in every group | 0.010 / 0.010 | 1.9 / 3.8 | 47 / 46 | 21.1 / 21.4 |
| All groups led again after a rack loses power | 0.735 / 0.730 | 9.0 / 47.0 | 331 / 971 | 23.5 / 252.6 |
| Another append acknowledged in every group | 0.085 / 0.085 | 2.9 / 26.4 | 102 / 105 | 22.9 / 43.0 |
| The rack holds every record after its restart | 0.380 / 0.370 | 22.2 / 48.5 | 381 / 274 | 81.6 / 139.2 |

Virtual times and traffic are deterministic. CPU time is that of the whole process on a loaded machine, divided by the
number of servers. It includes the simulator, its garbage collection and, except when idle, the model's checks. It
excludes sockets, and the mean hides the metadata leader. It indicates growth, not the cost of a real server.

## Causes, from the code

| Work | Where | Proposed change |
|---|---|---|
| Each leader repeats every announcement to every peer every 5 s | `routing.TickAnnouncements` | From cluster version 3, send a digest, and entries only on a mismatch. A repeat also triggers `RemoveIfExcluded`, which must still run |
| Each accepted boot sorts the whole routing table | `routing.ForgetLeader` | Index the routes by leader |
| The metadata leader compares every placement with every member | `leaders.getPlacements`, `raft.Reconfigure` | Index members by node, and return early when nothing differs |
| A catalog change scans all routes and nodes | `routing.DropDeletedRoutes`, `peers.ConnectCatalogNodes` | Pass the changed IDs |
| Each WAL write scans all peers | `rollback.SaveChangedSequences` | Keep a list of peers with an unsaved sequence |
| Peers are never removed | `peers.EnsurePeer` | Remove decommissioned peers from the list, and keep their WAL positions |
| Every pair of nodes exchanges heartbeats | `peers.TickPeers` | None: routing depends on direct liveness |

## What failed

- Skipping the model's checks for the whole run: the simulator learns the catalog from them, so the first step timed
  out. They are now suspended only while idle.
- The first run with 600 servers had not finished the idle step ten minutes after its start. A profile at 150 servers
  showed 36% of that step in the simulator's own `checkReadyNode`. The command now skips it, and `CheckInvariants`.

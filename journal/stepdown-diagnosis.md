# Why a stalling leader stays, and why a burst drains slowly

A diagnosis of 3c06bf10. Hardware, harness and patch are those of [catch-up-diagnosis.md](catch-up-diagnosis.md). Every run is listed;
there are one or two per variant, and none checked records.

## A node that stalls

`gray_rack`, ended at 55 s: six nodes, 280 groups, 2,000 franz-go producers, 36,000 appends/s from 20 s. Node 3's disk is slow from 8 s.
From 25 s, node 6 is paused for 100 to 350 ms about every 1.5 s, 15% of the time. The host was 56 to 67% busy.

- `outcome`: a node is overloaded for a minute after three stalls within 10 s that take over 1% of its time.
- `nohint`: a produce response with `NOT_LEADER_OR_FOLLOWER` does not name the leader.
- `mem1536`: a memory limit of 1,536 MiB instead of 512.

| Change | Node 6 leads nothing at | p99 in ms, 5 s windows from 25 s | Peak CPU steal |
|---|---|---|---|
| No stalls (control) | | 25, 28, 32, 36, 40, 41 | 1% |
| none | never | 265, 302, 152, 316, 228, 392 | 7% |
| `outcome` | 29.6 s | 271, 211, 58, 98, 139, 2122 | 9% |
| `outcome` | 29.6 s | 282, 208, 67, 110, 169, 1032 | 0 |
| `outcome+mem1536` | 29.6 s | 286, 211, 48, 99, 30, 28 | 0 |
| `outcome+nohint` | 29.4 s | 278, 29, 39, 70, 316, 1386 | 5% |
| `outcome+nohint+mem1536` | 29.6 s | 284, 39, 60, 29, 29, 26 | 1% |

**There are three causes, and a better detector removes only the first.** Even with all three changes, one window missed 50 ms.

1. **The node never counts as overloaded.** `Monitor` needs 12 slow samples of 16, and a stall yields at most 3. It kept its 46 groups, planned
   no transfer, and advertised headroom in 11% of the samples. Node 3's slow disk, in contrast, lost its groups within 2 s.
   Node 6 saw 4.8% of its commits miss the target, a third of its stalled time, because it measures from the proposal and not from the arrival.
2. **Clients keep sending to the old leader.** A leader hint moves one partition, and franz-go then skips the metadata refresh. Each producer
   uses a group once in 15 s, so it takes that long to learn of each. With no groups, node 6 received 4,701, 3,260, 2,322, 1,704 and 1,235
   produce requests/s in successive 5 s periods, and they met its stalls. Without the hint it received 86 and then 0, at the price of about 550 more connections per node.
3. **The four remaining leaders degrade at the default memory limit.** In all three runs at 512 MiB the p99 rose to 1 to 2 s, and in neither at 1,536 MiB.
   They had 190 to 230 MiB live, and collection took 0.3 to 0.4 cores, against under 0.05. Which limit derived from the memory causes it is untested.

What did not hold transfers back:

- `isOverloadCommon` and the successors' headroom held them for one round of 250 ms, in four of five runs. Detection took 4 s and the transfers 0.6 s.
- `MinLeaderAge` never applied, because a group's first election is exempt. **Untested:** a node that stalls within a minute of receiving groups.
  By the code, it keeps them for the rest of that minute.
- Whether a stalling node receives groups is untested too: nodes 3 and 6 share a rack, and so no group.

## A burst above the disks' bandwidth

`burst_at_heap_limit`, with the load ended at 70 s: three nodes with disks of 12 MiB/s and 3 ms per sync, 640 groups, 2,200 producers. They send 22,000 appends/s
from 8 to 26 s, and otherwise 2,200. At about 1 KB each and one write, an ideal queue serves 12,500/s, is empty at 43 s, and delays an append by at most 14 s.

Resources are those of node 1 from 28 to 48 s.

| Run | Backlog drained | Worst p99 | Cores, of which collector | Disk: WAL, flush, other | Utilization | Refusals/s |
|---|---|---|---|---|---|---|
| none | 43,622 appends left at 82 s | infinite | 2.2, 1.7 | 63, 23, 5 | 96 | 16,101 |
| none | about 95 s | 78 s | 2.2, 1.6 | 60, 21, 6 | 94 | 19,285 |
| `mem1536` | about 80 s | 63 s | 1.2, 0.1 | 64, 17, 4 | 91 | 17,645 |
| `mem1536` | 44,961 left at 100 s | infinite | 1.2, 0.1 | 48, 44, 1 | 99 | 22,878 |
| 150 producers | about 75 s | 59 s | 0.6, under 0.1 | 74, 27, 4 | 99 | 1,984 |

- **The disk is the limit, not the heap.** Even 150 producers get only about 7,500 appends/s, 60% of the ideal; 2,200 get about 5,800. A deferred flush,
  which writes few bytes, still asks for 45 to 67 syncs/s. Those count for most of the flush's share, which overstates it: the device merged some, and saw 33 to 51 in all.
- **`mem1536` removes the collector's cost, and does not fix the drain.** Its worse run did not defer, and so wrote everything twice. The probable reason is that the policy
  ignores a WAL rate below `WALTargetBytes` per 16 s, which grows with the memory limit, here to 10 MB/s. **A higher default limit can therefore make this worse.**
- **Retries outnumber commits.** A node refuses 16,000 to 23,000 batches/s and commits 2,000 to 3,600. It also answers 860 to 920 metadata requests/s.
  `ExpireAppends`, which visits every held flow in every tick, takes 10 to 25% of the CPU, and the collector's workers 43 to 47% at 512 MiB.
- **Service is unfair.** The p99 falls by 5 s per 5 s window, so some appends of every window wait until the very end.
- **Memory:** 250 MiB live at 512 MiB, with 4 to 5 collections/s. Producer tables take 52 to 61 MiB, peer frames 41 to 51, held batches 45, refusal records 25 to 29, and 7,500 stacks 39.
- **Connections and producer lookups are minor here.** There were 5,150 connections and about one new one per second, and 40 foreground producer jobs/s within the 6% of other disk time.
  Node 1's leader count never changed. `evicted_producer_lookups` was not run, nor was any run short of processors.

## Work packages

1. **One outcome rule.** Judge a leader by the share of appends that miss the target from their arrival, and delete the sample histories.
   Decide whether it may override `MinLeaderAge`. `leadership/{health,stepdown,fallback,commit_progress}.go`, `node/health`, `node/leaders`.
2. **Move clients with the leadership.** A node that has given up its groups as unfit should make each client refresh all its metadata, for example by omitting
   the hint. Measure Java and librdkafka first: [client-failover.md](client-failover.md) shows what the hint saves elsewhere. `kafka/produce.go`.
3. **Derive the memory limit from the machine**, after making the deferral threshold and the WAL target independent of it. Then find the limit behind cause 3.
   `server`, `memory/soft_limit.go`, `node/process/config.go`, `node/deferral/deferral.go`.
4. **Backpressure in place of refusals.** Stop reading a connection whose appends are held, expire them from a queue ordered by deadline, and serve the oldest first.
   `node/appends`, `kafka/produce.go`. Untested.
5. **Share the syncs of a deferred flush between groups.** `node/flush/references.go`. Untested; it belongs with packages 3 and 5 of the catch-up.

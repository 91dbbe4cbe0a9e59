# A returning node stayed unready until the load ended

**Found by** models that had not written the code, on disks of 9 to 14 MB/s and a saturated host. They had no script. **Open in part.**

**Search.** Three nodes in virtual time, with incompressible batches of 8 kB. One is away for 15 s. One run each:

| Disks, MiB/s | The returning disk | Offered, % of a disk | Partitions | Ready within |
|---|---|---|---|---|
| 10 | The same | 45; 70; 120 | 20 | 20; 60; 70 s |
| 10 | The same | 60; 120 | 400 | 110; 80 s |
| 10 | 80% | 45; 60 | 20 | 30; 60 s |
| 10 | 90% | 70 | 20 | 80 s |
| 14 | 65% | 40 | 200 | 50 s |
| 10 | 90% | 120 | 20 | Not in 180 s |
| 10 | 65% | 70 | 20 | Not in 180 s |

So 75 to 130 s can be a catch-up that only has the disk's remainder, 1 to 2 MB/s. It never ends only if the other two commit more than the returning disk can write. In the first of those rows the gaps were filled after 110 s,
but then replicas left and regained the tail in turn, and never were all in step at once.

**Why that remains.** The node could keep up only if the leaders refused appends that a majority can store.

| Option | Why not |
|---|---|
| Follow the slowest peer's backlog in full while the leader's disk is busy | One failing disk would then set the rate of the cluster, and appends would fail although a majority has the capacity. Not built |
| Follow it down to 80% of the goodput | A load between 80 and 100% would build a backlog for good, and a much slower disk would cost a fifth for nothing. Not built |
| Report the node as ready | An operator would then stop a second node, and the slow disk would have to take the load |

**A later attempt** capped each leader's rate while it shed load anyway and the returning node was not ready. The prototype took both from the test. Disks of 6 MiB/s, 90 s in virtual time, one run each; goodput is in percent of a disk:

| The returning disk | Offered | Without a cap: first ready; goodput | Capped at 50% |
|---|---|---|---|
| 100% | 150% | 13 s; 83 | 7 s; 83 |
| 80% | 150% | Never; 72 | 11 s, and for 52 s in all; 67 |
| 65% | 70% | Never; 70 | Never; 68 |
| 65% | 150% for 5 s, then 70% | Never; 71 | 20 s, and for 6 s in all; **55** |
| 30% | The same | Never; 71 | Never; **44** |
| 30% | 150% | Never; 76 | Never; **45** |

It would pass the expected failure, but was not kept. The cap sustains the shedding that enables it, so a brief overload left a load that the majority can store refused for good. A capped leader sees the same full queue at 70% as at 150%.
Lifting the cap periodically would bound that, and was not built. In the third row, no rule can both acknowledge the load and bring the node in step.

**On real processes,** `bench/scenarios/overload/rack-away.yaml` has six nodes of four cores, 600 partitions and 30,000 appends/s. With a rack away, one remaining server gets one core, then 30 ms of delay, and then a disk
of 30 MiB/s with syncs of 15 ms. The rack returns with 1.3 cores per node. In three runs each of release 0.5.0 and a0cc9874, none of about 2 million appends failed, and the rack was in step after 2.0 to 3.7 s.
The worst window's p99 was 311 to 414 ms, during the delay.

**Tests.** `TestCatchUpEndsUnderOverload`, `TestCatchUpEndsOnASlowerDiskThatTakesTheLoad`, and the expected failure `TestCatchUpEndsOnASlowerDiskUnderOverload`.

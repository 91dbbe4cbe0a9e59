# Tests that changed between 0.2.0 and 0.3.0

A model that wrote none of this release's code compared the tests of 3d63ece with those of 0.3.0. A script matched every function,
constant and table of the tests and their tools by name, across moved files, once for the whole range and once per commit. The second
pass finds tests that were added and then loosened. Where a bound had been widened, the old one was put back and run.

## Weaker, because the product misses the old bound

All of these run in virtual time.

| Test | Old bound | Now | Measured at 1a560b3 |
|---|---|---|---|
| `TestLatencyAloneThrottlesNoGroup`, deleted in 41c1e22 | No append waits after 200 ms are added to each commit, or with a stall of 200 ms per second | Ported for 80 ms, and for stalls of 60 ms in every 100 | Waits of 6.1 s and of 96 ms |
| `TestLatencyWithoutAQueueLimitsNoLoad`, cb2c342 | No queue 6 s after the round trip has risen | 12 s | p99 of 3.2 s after 6 s. The cause is the same: three probes must agree on a higher base latency |
| `TestLargeBatchesGetTheCapacityWithoutRefusals`, deleted in 41c1e22 | 90% of 20 MB/s and of 1 GB/s | Ported for 20 MB/s | 98% and 72%; the latter was 84% before b057ac9 |
| `TestLoadFromIdleIsNotThrottled`, deleted in 41c1e22 | No append waits | Ported with a wait below the latency target | 1 to 6 ms |
| `TestBurstIsWrittenOnceAndFlushedLater`, deleted in 9eb1620 and added again in df731f7 | Goodput of 80% of the disk | 67% | 76% |
| `TestFetchesOfManyGroupsFindTheirReadAheadsInAnyOrder`, 914ab99 | With 40 groups and 64 MiB, 2 of 40 fetches wait for the disk | With 20 groups and 512 MiB, 5 of 20 | 7 to 9 of 40, and 3 to 4 of 20, shortly after that commit |
| The tests of a quiet group that shares a connection with a busy one, deleted in 41c1e22 | 50 ms, and no refusal in a stall | None | Not measured here. Such a group can wait for seconds |

## Restored

| Test | Loosened to | Now |
|---|---|---|
| `TestLoadFromIdleHasNoSlowStart`, 147088f | 500 MB/s | 1 GB/s again |
| Three flood tests, deleted in 41c1e22 | A quiet p99 of 100 ms, in the first 1 or 2 s only | 50 ms in every 5 s again, in `TestQuietProducersKeepTheLatencyTargetBesideAFlood`. See below |
| `TestBacklogOfAColdStartDrains`, b057ac9 | A warm-up of 1 s | None again |
| Deleted admission tests of jitter, the end of an overload and a long stall | Nothing | Ported with their bounds, in `disturbance_test.go` |
| Four scenarios' rates and the one-core variant (522cc87), the 90 s outage with a default producer (691d25e), the placement property's random seed (d9633a3) | | Restored in 878a219, and compared with the originals. The ten-minute scenarios were not run for this review |
| The p99 ratios of background work (a32792a) | 1.3 and 3 | 1.2 and 2.5 since db72f2d |

The flood tests used a model of the old mechanism, so one test of whole nodes was run on each commit: ten quiet groups of 150 appends/s
beside a flood, on disks of 20 MB/s. On 3d63ece a flooding connection paused for 20 ms after each batch once it had been refused.

| Commit | Flood in another group: worst p99 of each 5 s, and its goodput | Flood in the quiet groups |
|---|---|---|
| 3d63ece | 30 to 34 ms, 6.4 to 6.9 MB/s | 28 to 32 ms, 5.7 to 6.2 MB/s |
| 310716a | 40 to 41 ms, 6.9 to 7.3 MB/s | 33 to 50 ms, 7.2 to 7.9 MB/s |
| cacaa47 | 56 to 96 ms | 75 to 149 ms |
| b057ac9 | 40 to 42 ms, 7.0 to 7.3 MB/s | 32 to 35 ms, 7.1 to 7.3 MB/s |

With 0326201 the window grew with the base latency and the jitter. The flush delayed the probes, so the base climbed from 3 to 42 ms,
and no remaining test noticed. b057ac9 fixed that.

## Accepted

| Change | Reason |
|---|---|
| The simulator ignores "duplicate" answers to abandoned batches | Their connection is closed, so no client reads them. A false acknowledgement or a second commit still fails. 600 seeds also pass without the exemption |
| It skips a lasting loss of large packets before finalization | The fault is new, and its remedy needs the new messages |
| It checks readiness after the batch | The same virtual instant, with a current model |
| Damage to a quarantined segment may explain damage in that group's current store | Such files can now move there. Records are still compared |
| Every seed's workload | Faults, operations and checks were added, and none was removed. Only the scale runs skip the invariants |
| A planted bug may take 5,000 seeds instead of 1,000 | It bounds the search and not the product, and CI now runs it. All 40 earlier bugs remain |
| F03 forces its compactions | The assertions are unchanged, and the transfer meets more compactions. |
| The audit checks the erasure deadline in segments, and the WAL only after the congestion | The manual promises it for reads and segment files. Its first form also covered the WAL |
| The scheduler's weights are tested with deletion instead of compaction | Compaction now yields to backfill, which has its own test |
| `TestStalledHTTPReadersDoNotStopAppends` does not await its probe's body | The probe is setup. The refusal, the append and the final read are checked as before |
| `TestLargeGroupIsCompactedInShortPasses` waits for a sample | It also requires that the pass is still running |
| Audit: `limits`, `data-loss`, `racks` | New valid settings; a destroyed identity is a wipe; trying the nodes in turn removes only chance |
| The failover benchmark warms up for 10 s instead of 7 | This measures a franz-go client that has not refreshed its metadata lately, which is usual and its best case. It is no gain of the server. The manual states the other case, a wait of up to 5 s |
| `TestRetryContinuesTheWaitOfARefusedAppend` sends 50 kB instead of 100 | Three batches of 100 kB are a whole fair share of an ideal disk. That passed at cacaa47, and got two a few commits later |
| `TestSizeIsNearEntropy` has 1,600 records instead of 2,000 | The codec's input limit fell. The bound per record is the same, so it is stricter |
| `TestSamplerResumesFromItsFile` compares samples | The estimate now has a peak that is kept only in memory |
| A wiped initial voter gets 2 s instead of 1 | A node first listens for an existing cluster |
| `placement.yaml` has 800 keys instead of 8,000; `repair.yaml` a longer append timeout | Fewer keys are more uneven; the timeout is for the preload |
| F19, the audit's producer limit and expiry, and their unit tests | Producers are no longer refused or forgotten, and the tests require that |
| `TestDiskThatStaysFullLosesItsGroupsWithinTheMinute` | A full leader now commits through its followers; three simulator tests cover that |
| Tests of 0.1.0 peers, the connection backoff, decompression slots, the source latency limit, conditional WAL compression and experiments | Deleted with their mechanisms |
| Refusals of gzip bodies, two replicas, `LogAppendTime` and some settings | These are now valid, and other invalid values took their place |
| The expected failure of a renamed aiokafka in a cut-off rack | Its replacement is weaker, as a second reader noted: the topic stays hidden during the partition, because its partitions may be those of a deleted one. The omission for 5 minutes afterwards is gone with the real client |
| The expected failure of a rack consumer on a follower without a leader | The server's answer is unchanged. Only KafkaJS stayed there, and it is no longer sent to followers; seven libraries resumed within 12 s |

The other missing tests were renamed. Stricter than before: disks that fill in turn, safe-to-stop with a gap, the compaction bound, recovery in the
audit without waiting, and a backup during congestion.

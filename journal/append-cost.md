# The processor time of an append

This continues [shards.md](shards.md) and [cycle-length.md](cycle-length.md).

## Problem

The goals were 100,000 single-record appends/s per 8-core node at an open-loop p99 of 50 ms, twice Kafka's rate, 35 µs of CPU per append near saturation, and 100 µs at 5,000/s per node.
An append took 65 µs over three replicas, of which blocks took 18, client sockets 10 and the entries' dictionary 7.

## Result

**The rate has doubled and is about three times Kafka's. The goals of 100,000/s, 35 µs and 100 µs are missed.**

`bench/compare.sh --nodes 3 --cores 8 --groups 500` on a 32-vCPU EPYC that ran nothing else: tmpfs, 10,000 producers with a connection each, Zipf 0.8 keys, a tailing consumer, and 8 cores for the generator.
Three alternating runs, all with the new generator. Rates are totals of three nodes, in thousands of records/s, on steps of 45, 60, 80, 100, 130, 160, 200, 250 and 300. The host disturbed the first runs of 3c06bf10 and of Kafka with telemetry.
Kafka 4.4.0 had no fsync, 20 s of warm-up, 8 request handlers, 4 network threads and 4 fetchers. The rate searches of 153974fb were verified, and the others were not.

| | 3c06bf10 | 153974fb | Kafka |
|---|---|---|---|
| Highest step with p99 ≤ 50 ms, telemetry | below 80 / 100 / 100 | 160 / 200 / 200 | below 45 / 80 / 60 |
| The same, random values | below 80 / 100 / 100 | 200 / 250 / 200 | 60 / 60 / 60 |
| p99 at 250, telemetry; random, ms | | 81 / 58 / 67; 58 / 43 / 54 | |
| The busiest node's CPU per append at 250, telemetry; random, µs | | 73 / 74 / 72; 62 / 59 / 61 | |
| CPU per append at 5,000/s per node, telemetry, µs | 244 / 230 / 228 | 168 / 154 / 162 | |
| Its p50, ms | 2.5 / 1.7 / 1.7 | 4.3 / 3.9 / 4.2 | |
| Its p99, ms | 9.4 / 5.5 / 5.7 | 9.1 / 7.4 / 8.4 | |

The new build also has the shards, and the latency at low load is the price of their 1 ms cycle. At 300,000/s the generator used 7.4 to 7.6 of its 8 cores, and the nodes 5.6 to 6.4.
In runs at 200,000/s on 5 cores per node, about a fifth of the records shared a batch, because their producer had five requests in flight.

Six nodes and their franz-go generator on one such machine, at 120,000/s in all, had a worst p99 of 68.5 ms and 121 µs per append with ea1ff983, and 52.2 ms and 114 µs with 33541575 (one run each).
Blocks were 40 and 34 µs of that. The second build lacks the assembly of the columnar decoder and of the columns, and the changes to the cycle. The next section has them.

## 120,000 appends/s with the generator on the same machine

Three alternating runs of 3c06bf10 and beb9718a on one 32-vCPU EPYC, on tmpfs and loopback without limits. The open-loop franz-go generator has 200 producers and a tailing consumer, and takes 10 to 13 of the cores.
Latencies are those of the worst 5 s window. **The p99 of 50 ms was met in one of three steady runs, and in no run with patching.**

| Six nodes, 200 groups of telemetry, from 10 to 20 s | 3c06bf10 | beb9718a |
|---|---|---|
| p99, ms | 4,708 / 99.9 / 101.8 | 85.6 / 51.4 / 42.3 |
| p50, ms | 94.9 / 28.3 / 32.0 | 36.2 / 19.4 / 16.5 |
| The servers' CPU per append, µs | 142 / 128 / 127 | 120 / 117 / 115 |
| Peak RSS, MiB | 434 / 387 / 386 | 677 / 684 / 634 |
| p50 at 30,000/s, in the first 5 s, ms | 5.2 / 2.0 / 2.1 | 5.0 / 4.8 / 4.7 |
| CPU steal over 32 vCPUs, s | 23 / 2 / 13 | 16 / 1 / 0 |

Every append was acknowledged and verified. The host was 78 to 84% busy, and the new build's p99 follows its steal. The old build had more steal in each pair; the second pair is the closest.
The new build's costs are about 65% more memory and twice the median latency at low load. The rate steps up at 5 s, and the window after that step had 737 / 74 / 167 against 91 / 64 / 45 ms.

In the second workload, one of three nodes is stopped from 10 to 40 s. It has 500 groups and 80% random values, and the rate falls to 80,000/s at 45 s.

| Patching | 3c06bf10 | beb9718a |
|---|---|---|
| p99 before the stop, ms | No result / 4,604 / 4,228 | 64.2 / 66.7 / 54.3 |
| p99 from 10 to 15 s, with the stop, ms | No result / 56,736 / 49,551 | 69.1 / 74.4 / 57.7 |
| p99 from 15 to 40 s, on two nodes, ms | No result / 70,195 / 78,458 | 52.4 / 53.7 / 46.4 |
| p99 from 40 to 45 s, in the catch-up, ms | No result / 48,356 / 57,450 | 86.9 / 87.7 / 75.8 |
| p99 at 80,000/s, ms | No result / 43,669 / 52,442 | 28.4 / 29.4 / 27.6 |
| In step after | Not during any of the three runs | Within 12 s in all; 5.1 s in the third, the only one whose time was kept |
| CPU steal, s | 80 / 1 / 40 | 2 / 6 / 3 |

The old build's first run reached the harness's timeout of about 150 s during verification. The new build violated only the p99 limit. In its first and third run, it took 86 and 85 µs per append and had a peak RSS of 1,823 and 1,791 MiB.

## Where the time goes

µs per append, from `perf record -g` on exclusive cores of a busy host, one run each. The two columns at a high rate differ in load and cores, so only large differences mean much.

| Stage | ea1ff983: 37,000/s per node on 3 cores | After: 67,000/s on 5 cores | After: 5,000/s |
|---|---|---|---|
| Block encoding; its verification | 10.2; 4.7 | 7.1; 3.2 | 12.5; 5.1 |
| Dictionary encoding; decoding | 4.1; 1.9 | 2.9; 1.7 | 6.0; 3.6 |
| Client sockets and their poll | 7.0 | 9.1 | 22.5 |
| Consensus, replicas, shards | 6.3 | 9.4 | 30.8 |
| Kafka protocol, admission | 4.1 | 5.7 | 15.3 |
| Allocation, collection, page faults | 4.1 | 3.8 | 10.9 |
| Go's scheduler, the loop | 5.9 | 4.8 | 38.0 |
| WAL, of which LZ4 is about 2 at a high rate | 3.2 | 2.4 | 8.8 |
| Peers, segments | 2.4 | 2.0 | 14.4 |
| The tailing consumer; the tick | 0.6; 0.7 | 1.0; 0.6 | 21.1; 11.4 |
| **Total** | **55** | **54** | **201** |

The totals did not fall: the stages that were changed did, but the others rose. The second run had more threads, and 18% fewer requests than records, where the first had about 30% fewer. The same code also costs 57 µs on 22 cores of one host and 73 on all 32 of another.

**Roofline.** The kernel's part of one request and one response on loopback is 9 µs, the codecs take 15, and the WAL and the peers 4. That leaves 7 µs of a budget of 35 for five messages, three applications and the protocol, which take 26 with everything around them.
Those are a flat profile of first touches. At 5,000/s, the scheduler, the consumer and the tick alone take 70 µs. They are costs per cycle, fetch and group, which only a higher latency would spread further.

## Each change

Inside a loaded node, the block codec took 2.2 times its best time alone, evenly in all its functions, also in those without cache misses. The vCPUs probably share cores, so the number of instructions counts.
The frequent cases of its loops are therefore in AVX2 and BMI2 assembly. The Go code remains for all other cases and processors, and the tests require equal encodings from both, so no ratio has changed.

ns per record, best of 30 rounds over blocks of 400 KiB on one core. *Samples* is JSON with an array of about six readings of eleven numbers. The other streams are described in [columnar-blocks.md](columnar-blocks.md).

| Change | generator | samples | bus | car | obd | bus, car, obd as protobuf |
|---|---|---|---|---|---|---|
| Parsing a document | 801 to 520 | 1,054 to 716 | 622 to 548 | 1,387 to 1,016 | 247 to 190 | 462 to 395; within the noise; 188 to 152 |
| Writing a document | 775 to 612 | 1,632 to 1,448 | 685 to 673 | 1,513 to 1,114 | 321 to 292 | Within the noise; the same; 239 to 216 |
| Bounds, residuals and tANS of a column | 497 to 433 | 1,286 to 1,105 | | 930 to 850 | | 722 to 682 for bus |
| Decoding tANS | None | 1,448 to 1,335 | | | | |
| Dictionary encoding, with its verification | 1,517 to 1,106 | | 874 to 688 | 1,903 to 1,337 | 703 to 505 | 879 to 653; 1,067 to 761; 487 to 432 |
| Dictionary decoding | 481 to 392 | | 275 to 253 | 726 to 692 | 270 to 253 | 4 to 13% less |

A *mixed* run has different builds on the nodes of one cluster, which agree within about 3% even on a loaded host.

| Change | Gain by itself |
|---|---|
| The dictionary's assembly, and a prefetch of each dictionary | 9.6 to 6.6 µs in a mixed run |
| A table with linear probing for a replica's producers, instead of a map | Not measured by itself. The map was 0.8 of 55 µs |
| A prefetch of the small batches of a block | Not measured by itself. Their first touches were 1.1 of 55 µs |
| Load lengthens a cycle to 1 ms instead of 2 | At 67,000/s on 5 cores, in one run against five: the leader's mean 6.4 instead of 7.5 to 8.0 ms, the client's p50 12.3 instead of 14.1 to 15.0, the same CPU time |

## What did not help

| Attempt | Result |
|---|---|
| Profile-guided optimization | 2 to 4% in two mixed runs, for 170 CPU seconds per cold build and a profile that ages |
| `GOAMD64=v3` | 4% of the block codec for the generator |
| Huge pages for the heap | None in a mixed run: 51.1 against 50.1 and 52.0 µs, with 1.1 µs for collapsing them |
| Prefetching the replica, its next entry and its producer for 16 messages at a time | It saved 2.8 µs and cost 2.1 at 23,000/s, and gained 2% at 5,000/s |
| All attachments of a replica in one allocation | None at 5,000/s |
| A worker that sleeps through a whole cycle of 1 ms | None at 5,000/s |
| Half as many concurrent block encodings, or a yield between their phases | No change of the leader's latency |
| S2 instead of LZ4 for the WAL | 728 against 702 MB/s on recorded payloads, and 2% larger |
| In the dictionary codec, resuming at the next quote instead of searching | 1 to 3% larger for three of four JSON streams, and faster only for the generator |
| Loading tANS bits after the position has moved | Fewer instructions, but slower than the Go code: the load joined the state's dependency chain |

## Encoding each block once: still not built

A follower could decode the leader's block and compare it, instead of encoding its own. Of 3.4 µs per replica it would keep 1.1. Its own syncs cut blocks at other offsets, by estimate for 20 to 55% of the bytes,
which it would still encode. That saves 2 to 4 µs of 54, for 20 to 27% more peer bytes ([leader-compression.md](leader-compression.md)). A comparison of hashes alone would save 3 to 5, but one leader's faulty memory could then damage every copy.

## Next

- The loop's serial part is 5.2 µs, which at 100,000/s leaves too little for the parallel phase. The poll of client sockets is 0.8 of that, and could move to a helper if the peers' sockets had a poll set of their own.
- A client waits for about seven cycles. The hottest producer sends 4% of the records with five requests in flight, so the p99 is about twice the round trip.

# Final figures: 3c06bf10 against this release

Runs are listed in their order. **Missed goals are bold.**

## Method

Each table comes from a new virtual machine with 32 vCPUs (AMD EPYC) and 128 GiB that ran nothing else. The builds alternated, three runs each unless stated, with default settings and the same load generator, that of the newer commit.
Data was on tmpfs, whose memory had been written once. *Steal* is the time for which the vCPUs waited for their host, summed over all 32.
Kafka is 4.4.0 with `acks=all`, `min.insync.replicas=2` and no fsync. It ran on the same cores, in the same rounds.

The product's code was frozen at 61a62d62. The figures of the first part are from two of its ancestors, 68409b15 and a071b829; the later changes concern catch-up, overload, stepdown, cold reads and nodes with one core.

## One server's limits

| Measure | 3c06bf10 | Now | Kafka | Goal | Result |
|---|---|---|---|---|---|
| Single-record appends/s per 8-core node at a p99 of 50 ms, median | 33,000 | 83,000 | 20,000 | 100,000; twice Kafka | **Missed**; met |
| Gain from 2 to 8 cores, saturated | 2.5–2.9 | 3.5–4.2 | | 3.3 | Met |
| CPU per append at that highest rate, telemetry, µs | 84–98 | 70–71 | 250–320 | 35 | **Missed** |
| CPU per append at 5,000/s per node, µs | 229–233 | 152–170 | 1,074–1,088 | 100 | **Missed** |
| Batched JSON, MB/s per core, saturated | 37–44 | 103–112 | 115–131 | 100 | Met; **73–81** at a fixed rate with a consumer |
| Batched random values | 61–64 | 101–113 | 120–130 | 200 | **Missed** |
| Batched zstd | 240–256 | 288–312 | 214–258 | 440 | **Missed** |
| Replay of columnar blocks, MB/s per core | 351–395 | 477–523 | 1,559–1,680 | 800 | **Missed** |
| Replay of random values | 537–563 | 771–822 | 1,841–2,068 | 2,500 | **Missed** |
| 20,000 mostly idle replicas: % of a core when idle | Limited to 5,000: 12–14 | 3.2–3.7 | | 5 | Met |
| Their p99: steady; after a kill or restart, ms | With 5,000: 71–108; 80–108 | 28–46; 103–185 | | 50 | Met; **missed** |
| Their restart until ready, s | With 5,000: 6.7–9.9 | 4.5–5.5 | | 5 | **Met in one of three runs** |
| Idle TLS connections per node | 19,000 in 829–858 MiB | 17,500 in 478 MiB | | 25,000 | **Not shown:** the machine allows 20,000 open files |

### Single records

```sh
bench/compare.sh --nodes 3 --cores 8 --groups 500 --cells max-rate --payload telemetry --data-dir /dev/shm --generator-mib 24000 \
  --systems baseline,pacelog,kafka --baseline OLD_BINARY --kafka-set num.io.threads=8,num.network.threads=4,num.replica.fetchers=4
```

68409b15, with 10,000 producers, values of 1,000 bytes and a tailing consumer. Each system started at the first rate that is listed for it, Kafka after 20 s of warm-up. Every run was verified.
Steal was 6 / 3 / 3 s in 3c06bf10's rounds of 110 s, and 18 / 15 / 10 s in the other rounds of 180 s. Cells are the p99 in ms.

| System | Appends/s of three nodes | Telemetry | Random values |
|---|---|---|---|
| 3c06bf10 | 60,000 | 20 / 19 / 18 | 19 / 18 / 20 |
| | 80,000 | 27 / 29 / 38 | 22 / 20 / 24 |
| | 100,000 | 37 / 33 / 51 | 31 / 28 / 40 |
| | 130,000 | 64 / 74 / 91 | 65 / 55 / 80 |
| Now | 130,000 | 30 / 31 / 28 | 30 / 34 / 32 |
| | 160,000 | 30 / 29 / 28 | 37 / 38 / 35 |
| | 200,000 | 34 / 34 / 34 | 33 / 34 / 44 |
| | 250,000 | 43 / 46 / 36 | 43 / 40 / 60 |
| | 300,000 | **893 / 79 / 63** | **67 / 51 / infinite** |
| Kafka | 45,000 | 31 / 29 / 30 | 29 / 30 / 31 |
| | 60,000 | 42 / 39 / 43 | 40 / 40 / 38 |
| | 80,000 | 54 / 48 / 56 | 54 / 54 / 54 |
| | 100,000 | 70 / 66 / 71 | 70 / 68 / 69 |

At 250,000/s the busiest node used 5.9 / 5.9 / 5.8 cores for telemetry, and 5.0 / 4.9 / 5.4 for random values, which is 59 to 65 µs per append. At 300,000/s it used 5.5 to 6.4 of its 8 cores, and the generator 7.3 to 7.6 of its 8.
So this machine cannot tell whether the servers or the generator miss that step.

With `--cells steady --rate 15000`, which is 5,000/s per node:

| | 3c06bf10 | Now | Kafka |
|---|---|---|---|
| CPU per append, µs | 233 / 229 / 229 | 152 / 158 / 170 | 1,088 / 1,076 / 1,074 |
| p50, ms | 1.8 / 1.8 / 1.8 | 4.0 / 4.0 / 4.4 | 2.2 / 2.0 / 1.9 |
| p99, ms | 5.8 / 5.3 / 5.7 | 7.4 / 7.5 / 8.6 | 11.8 / 12.0 / 11.8 |
| Peak RSS, MiB | 366 / 376 / 373 | 336 / 328 / 328 | 1,003 / 1,019 / 1,008 |

The median latency at low load has more than doubled. That is the price of the [1 ms cycle](shards.md#cycles-at-low-load).

### From 2 to 8 cores

a071b829. The closed loop has 2,000 connections per node, each with two pre-encoded requests in flight, no consumer and no verification, for 4 s. Its generator is not in this repository.

| | 3c06bf10 | Now |
|---|---|---|
| Appends/s per node on 2 cores, thousands | 26.3 / 22.5 / 26.6 | 28.5 / 34.4 / 31.7 |
| On 8 cores | 65.1 / 64.8 / 65.6 | 118.3 / 119.1 / 116.3 |
| CPU per append on 2; 8 cores, µs | 58 / 69 / 61; 70 / 70 / 68 | 55 / 47 / 50; 56 / 56 / 55 |
| Open loop with `--cores 2`, verified: p99 at 10,000/s per node, ms | 25 / 45 / 44 | 24 / 27 / 40 |
| At 15,000/s per node | 71 / 64 / 57 | 56 / 59 / 64 |

At a p99 of 50 ms, a node with two cores has gained nothing that these steps resolve.

### Batches and replay

a071b829, on three nodes of 3 cores with 48 groups, saturated for 4 s per cell by batches of about 250 kB, by [the earlier method](batch-copies.md#method). These loads verify nothing, and their generators are not in this repository.
The idle replicas and the connections below ran on the machine's other half. Steal was 47 / 26 / 7 s in the rounds of 3c06bf10, and 35 / 38 / 20 s in the others, of about 200 s each.

Kafka first had 16 s of small batches, and then the Java cells before the pre-encoded ones. For those it got 24 connections and pacelog 6, because Kafka handles one request per connection at a time.
Its threads are request handlers, network threads and fetchers.

| MB of values per server core and second | 3c06bf10 | Now | Kafka, 4, 2 and 2 threads | Kafka, 8, 3 and 4 |
|---|---|---|---|---|
| Pre-encoded JSON | 37 / 42 / 44 | 103 / 111 / 112 | 115 / 122 / 131 | 126 / 122 / 122 |
| Pre-encoded random values | 61 / 64 / 64 | 101 / 107 / 113 | 128 / 125 / 120 | 130 / 127 / 126 |
| Pre-encoded zstd | 240 / 256 / 254 | 306 / 288 / 312 | 258 / 235 / 250 | 234 / 220 / 214 |
| Three Java producers, JSON | 36 / 37 / 39 | 121 / 108 / 125 | 119 / 132 / 133 | 130 / 128 / 125 |
| Java, random values | 88 / 84 / 96 | 108 / 108 / 117 | 128 / 128 / 136 | 133 / 143 / 125 |
| Java, zstd | 168 / 186 / 177 | 202 / 200 / 233 | 311 / 336 / 364 | 350 / 333 / 355 |
| Replay of JSON | 351 / 375 / 395 | 487 / 477 / 523 | 1,616 / 1,559 / 1,680 | 1,597 / 1,649 / 1,650 |
| Replay of random values | 537 / 560 / 563 | 787 / 822 / 771 | 2,021 / 1,870 / 1,894 | 1,841 / 2,068 / 2,053 |

**Kafka's earlier figures of 60 to 126 in [batch-copies](batch-copies.md#result) were too low by about half.** It is ahead in every row but one. With Java's zstd the producers limited both systems, at 0.7 to 0.8 GB/s.

`bench/compare.sh --nodes 3 --cores 8 --cells bulk --bulk-rate 250000 --warm-up 3s --duration 5s` sends a fixed 250 MB/s beside a tailing consumer, and verifies every record. Steal was below 4 s per round.

| MB per server core and second | Append, 3c06bf10 | Now | Replay, 3c06bf10 | Now |
|---|---|---|---|---|
| JSON | 26 / 35 / 36 | 81 / 77 / 73 | 310 / 339 / 336 | 450 / 436 / 431 |
| Random values | 48 / 52 / 50 | 73 / 76 / 75 | 525 / 492 / 508 | 799 / 908 / 817 |
| `--client-zstd` | 117 / 119 / 128 | 129 / 130 / 129 | 2,322 / 2,291 / 2,260 | 3,374 / 3,843 / 4,009 |

The p99 was 4.6 to 9.3 ms. 3c06bf10 had 8.6 to 12.1, and 418 in its first run of JSON.

### HTTP

a071b829. Pages and batches went to all three nodes of the cluster above in turn, over 9 connections. Single appends are `BenchmarkClients` of `test/benchmark`, with 1 KB of telemetry at 6,000/s and no TLS, on 8 cores in all.

| Request | 3c06bf10 | Now |
|---|---|---|
| Append 250 JSON values, MB/s per core | 29 / 31 / 31 | 54 / 52 / 56 |
| Append 250 random values | 46 / 48 / 50 | 63 / 64 / 67 |
| Read pages of JSON | 95 / 103 / 110 | 119 / 127 / 138 |
| Read pages of random values | 148 / 160 / 150 | 174 / 186 / 204 |
| Read with `limit=1`, JSON, µs | 2,785 / 2,661 / 2,686 | 1,481 / 1,419 / 1,383 |
| The same, random values | 2,760 / 2,872 / 2,786 | 1,321 / 1,136 / 1,152 |
| One append through any node, µs | 638 / 648 / 660 | 654 / 628 / 634 |
| Its p99, ms | 24 / 5.0 / 4.2 | 11 / 12 / 4.3 |
| One append to the leader, µs | 621 / 617 / 611 | 612 / 606 / 611 |
| The same by the Kafka protocol, µs | 455 / 462 / 430 | 460 / 450 / 446 |

Single appends at this low rate cost what they did.

### Idle replicas

a071b829, with `bench/idle/run.py BINARY --cores 16,17,18,19,20,21,22,23 --directory /dev/shm`: two cores per node, and 2,000 appends/s to 1,000 of the groups. 3c06bf10 allows 5,000 replicas per node, and ran with that many.
Every run was verified. A p99 is that of the worst 5 s window.

| | 3c06bf10, 5,000 groups | Now, 20,000 groups |
|---|---|---|
| Idle CPU of the busiest node, % of a core | 13.1 / 13.7 / 12.7 | 3.5 / 3.7 / 3.6 |
| Under load | 87 / 82 / 81 | 53 / 57 / 49 |
| RSS, MiB | 370 / 372 / 372 | 676 / 669 / 692 |
| Steady p99, ms | 108 / 82 / 71 | 46 / 37 / 28 |
| p99 after the kill, ms | 102 / 78 / 80 | **132 / 103 / 71** |
| p99 after the restart, ms | 108 / 83 / 72 | **88 / 94 / 185** |
| Until every group has a leader, s | 0.19 / 0.20 / 0.21 | 2.4 / 2.0 / 2.0 |
| Restart until ready, s | 9.9 / 7.4 / 6.7 | 4.5 / **5.3 / 5.5** |

### Idle TLS connections

a071b829, with `BenchmarkIdleConnections` of `test/benchmark`, which offers 19,000. The hard limit of 20,000 open files was left as it is, and a node gives Kafka 17,500 of those.

| Memory limit | Accepted | CPU s for all | Idle CPU, % of a core | RSS, MiB |
|---|---|---|---|---|
| 256 MiB, 3c06bf10 | 9,066 / 9,026 / 9,008 | 29 / 26 / 24 | 372 / 363 / 297 | 236 / 234 / 234 |
| 256 MiB, now | 5,461 in each | 7.0 / 7.4 / 7.2 | 0.6 / 0.6 / 0.8 | 195 / 194 / 196 |
| 1,536 MiB, 3c06bf10 | 19,000 in each | 23 / 21 / 20 | 0.6 / 0.8 / 0.6 | 829 / 845 / 858 |
| 1,536 MiB, now | 17,500 in each | 19 / 20 / 17 | 0.8 / 0.6 / 0.8 | 478 in each |

An excess is refused cheaply, which meets that half of the goal.

### The distance to the rooflines

The rooflines are those of the linked entries, which also have the redesigns that were tried.

| Missed goal | Measured | Roofline | What is between them |
|---|---|---|---|
| 100,000 appends/s at 50 ms | 83,000; 116,000 to 119,000 in a closed loop | 113,000, from 8 cores at 71 µs | The nodes use 6.4 of 8 cores, with a serial part of 5.2 µs, and the generator is nearly saturated: [shards](shards.md), [append-cost](append-cost.md#next) |
| 35 µs near saturation | 70; 56 in a closed loop | 28 for the kernel, codecs, WAL and peers | 2.0 to 2.5 times. Consensus and the protocol have a flat profile: [append-cost](append-cost.md#where-the-time-goes) |
| 100 µs at 5,000/s | 152–170 | The same 28 | Over 5 times. The scheduler, the consumer and the tick take 70 µs, which only longer cycles spread: [shards](shards.md#cycles-at-low-load) |
| 200 MB/s per core, random values | 107 | 270 with a WAL | 2.5 times. tmpfs takes 41%; writing once was not built: [batch-copies](batch-copies.md#what-stands-in-the-way) |
| 440 MB/s per core, zstd | 306 | None was computed | 1.4 times below the goal. Validating the records takes 26%, and without it the rate would be about 410: [batch-copies](batch-copies.md#what-stands-in-the-way) |
| Replay of columns at 800 | 487 | 790, the raw replay's rate | 1.6 times. A decoder by columns gained nothing: [batch-copies](batch-copies.md#what-failed) |
| Raw replay at 2,500 | 787 | 2,100 for a read, a CRC and a send | 2.7 times. The goal needs `sendfile`, which verifies nothing: [batch-copies](batch-copies.md#the-limit) |
| 20,000 replicas at 50 ms in a failover, and ready in 5 s | 71–185 ms; 4.5–5.5 s | 0.17 s of the loop for all elections | The failover takes 2 s, and the visits of a group cost three times its election: [active-set](active-set.md#what-stands-in-the-way) |
| 25,000 TLS connections | 17,500 | They fit the budget from a memory limit of 1,172 MiB, by calculation | The machine's limit of open files: [memory-limit](memory-limit.md#a-flood-of-connections) |

## Catch-up, stepdown and overload

61a62d62, with a black-box harness that is not in this repository. Its open-loop franz-go producers and tailing consumers check every record. Each node has a network namespace, 2 GiB of memory, and ext4 on a modelled disk.
**No finished run lost, duplicated or reordered a record.** A p99 is that of the worst 5 s window that the workload checks.

Two workloads ran at a time, on disjoint cores, except for the last two. To fit an hour, each run had a timeout of 35 to 60 s beyond its load, and 3c06bf10 got 10 s instead of 60 for each step after the load.
**That timeout was too short for the first workload,** and the logs of the runs that reached it were not kept, so they show nothing about either build. The host disturbed the third run of the new build.

| Workload | Cores | Build | Harness's verdict | In step after, s | p99, ms | Steal, s |
|---|---|---|---|---|---|---|
| A flapping link, a node off for 54 s, a crash in its catch-up, and a source's loss; six compacting disks of 32 MiB/s | 13 | 3c06bf10 | Timeout in all | | | 8 / 28 / 15 |
| | | Now | Timeout / fail / timeout | 32.3 from that node's start, 16.3 from the last start | **62** | 98 / 58 / 251 |
| One slow disk, and a node that stalls for 100 to 350 ms every 1.5 s; 36,000 appends/s | 24 | 3c06bf10 | Timeout / fail / timeout | Never | 675 | 55 / 16 / 4 |
| | | Now | Pass / pass / fail | 10.8 / 10.9 / 10.7 from the last stall | 40 / 31 / **141** | 4 / 3 / 245 |
| A burst of 22,000 appends/s for 18 s, from 2,200 producers into 640 groups on 12 MiB/s | 14 | 3c06bf10 | Timeout / timeout / not run | | | 3 / 9 |
| | | Now | Pass in all | Drained at about **66 / 65 / 66** | 48 / 48 / 49 from 85 s on | 2 / 1 / 26 |
| 1,000 producers into 36 groups, beside 900 idle ones, on 8 MiB/s | 8 | 3c06bf10 | Pass in all | | 129 / 253 / 184 | 55 / 16 / 4 |
| | | Now | Pass in all | | **120 / 109 / 123** | 4 / 3 / 245 |
| Four hot compacted groups beside 2,500 idle ones; a rack is down for 35 s | 19 | 3c06bf10 | Fail in all | 22.8 / 31.2 / 29.9 | 61 / 70 / 135 | 5 / 23 / 13 |
| | | Now | Fail in all | 6.4 / 6.3 / 8.8 | **83 / 98 / 1,085** | 93 / 44 / 198 |
| Four tailing consumers and a replay while a node returns after 30 s | 18 | 3c06bf10 | Pass / pass / not run | 11.9 / 8.8; the replay took 18.2 / 19.9 | 34 / 35 | 3 / 9 |
| | | Now | Pass in all | 6.4 / 6.3 / 6.8; the replay took 11.3 / 11.1 / 12.3 | 47 / 45 / 47 | 2 / 1 / 26 |
| A rack of two nodes is down for 45 s; 400 groups, 24,000 appends/s | 19 | 3c06bf10 | Pass / generator lag / pass | 9.6 / 6.4 / 6.7 | 37 / 56 / 38 | 2 / 5 / 2 |
| | | Now | Generator lag / fail / fail | 4.8 / 5.1 / 5.2 | **59 / 63 / 83** | 5 / 14 / 52 |
| Six nodes at 120,000 appends/s, without limits | 32 | 3c06bf10 | Fail in all | | 102 / 87 / 139 | 10 / 4 / 13 |
| | | Now | Fail / fail / pass | | **72 / 53** / 41 | 29 / 3 / 3 |
| One of three nodes is patched at 120,000 appends/s, without limits | 32 | Now | Fail / fail / not run | 7.5 / 8.6 | **115 / 113** | 23 / 46 |

*Generator lag* is a miss of 50 ms that the harness attributes to its own delay. 3c06bf10 did not run the last workload here; [earlier](append-cost.md#120000-appendss-with-the-generator-on-the-same-machine) its p99 was over a minute.
The harness reports no delivery latency and has no separate quiet producers, so those two goals were not measured.

| Goal | Result |
|---|---|
| Compacting disks: 1.3 times the roofline at 50 ms | **Missed** in the one finished run: 1.6 times a [roofline of 20 s](catch-up-bytes.md#real-processes), at 62 ms. See [catch-up-attribution](catch-up-attribution.md#what-stands-in-the-way) |
| A stalling node: 50 ms within 10 s | Met in the two undisturbed runs, with 260 and 252 ms in the first 5 s, 74 and 48 in the next, and at most 40 afterwards. **Missed** in the disturbed one |
| A burst drains within 1.5 times an ideal queue's time | **Missed:** the ideal queue ends at 44 s, and the goal is 60 s. The times above are the start of the last late window plus its p99. See [burst-drain](burst-drain.md#what-stands-in-the-way) |
| Many producers on slow disks stay under 100 ms | **Missed** in the worst window of each run. Every append was acknowledged |
| Hot groups: 1.5 times the roofline at 50 ms | The time is met, against an estimate of 6.7 s for the worst placement. **The p99 is missed** |
| Readers: the catch-up and the replay finish | Met. The links need 11 s for both, at 75% of their rate |
| A rack's restart at 50 ms | **Missed** in the window of the restart, and in no other that is checked. The disk needs 6.3 s for the uncompressed backlog |
| 120,000 appends/s at 50 ms | **Met in one of three runs** on six nodes, at 113 to 115 µs per append against 128 to 129 |
| The same while patching | **Missed:** 53 to 65 ms on two nodes, and 84 to 115 ms in the catch-up, whose estimate is 4.4 s at 1 GB/s. See [append-cost](append-cost.md#120000-appendss-with-the-generator-on-the-same-machine) |

### What got worse

- **With hot groups beside idle ones, groups changed their leader more than once in a minute.** The harness counted 66 / 54 / 41 such violations, and none for 3c06bf10. There were 1,010 / 997 / 980 changes in all, against 835 in each old run.
  One further run, of 17ad7829 on a busy machine, showed the cause. The load rises at 8 s, and the balancer moved 42 idle groups to a node 0.2 to 0.8 s before the workload killed it. The run had exactly 42 violations, each listed one a balancing move and then that forced election.
  That is within the design's rule, which never delays a forced change and exempts the first election, so nothing was changed. Clients still see two changes, which 3c06bf10 did not make.
- **The catch-up is faster, and its first seconds cost more latency:** 59 to 83 against 37 to 56 ms in the rack's restart, and 45 to 47 against 34 to 35 ms beside readers.

### Discarded measurements

Three other machines were given up for their steal. Two had 216 and 335 s in the first 40 s of 3c06bf10's first run, which ended the measurement by a rule that was set beforehand.
The third ran e80e558a alone, with 447 / 244 / 363 s per run. There the stalling node's workload and one with a slow leader failed all three runs, with a p99 of 126 to 667 ms before any fault.

A second burst, the slow leader and a backlog of 1 GB on a slow disk were not measured on the frozen commit, and neither was the first part repeated on it.

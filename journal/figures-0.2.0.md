# Figures of release 0.2.0 and before

These were the manual's figures at `3d63ece`. They precede columnar blocks, the deferred flush and fair queueing, and their commands
may have changed. [docs/performance.md](../docs/performance.md) has the current ones.

## Beside Kafka, NATS and Dragonboat

pacelog beside Apache Kafka 4.4, NATS JetStream, Dragonboat, its own first working version (tag `baseline`), and a floor program that only
replicates, syncs and acknowledges. [bench/README.md](../bench/README.md) has the method, each system's settings, and where the comparison is unequal.
"Kafka" has its default of no fsync unless a row says otherwise. pacelog, NATS, Dragonboat and the floor program sync before they acknowledge.

| Measure | pacelog | Best peer | Goal | Result |
|---|---|---|---|---|
| Rack restart with telemetry, until in step | 2.7 to 2.9 s | 8.9 to 9.4 s (Kafka, zstd) | 3 times sooner | Met narrowly: 3.04 to 3.3 times |
| The same with random bytes | 13.0 to 13.2 s | 14.4 to 16.0 s (Kafka) | 1.25 × the roofline of 10.0 s | **[Missed](#random-bytes)**: 1.30 to 1.32 times |
| Worst 5 s p99 during catch-up | 7.0 to 7.8 ms; 12 to 13 ms with random bytes | 60 to 95 ms (Kafka, zstd and a quota); 7.9 s or more (Dragonboat) | Half of the best peer with fsync; within 10 ms of steady state | Met: 3.0 to 9.3 ms above the p99 before the kill |
| Highest rate with p99 ≤ 50 ms | 200,000 to 250,000/s | 80,000 to 100,000/s (Dragonboat and Kafka) | Twice the best peer with fsync; no lower than Kafka | Met; the further aim of 300,000/s is **[missed](#cpu-profiles-and-the-limit-at-300000s)** |
| p99 at 30,000/s | 3.8 to 4.3 ms | 34 to 38 ms (Dragonboat); floor program 3.8 to 5.0 ms | Half of the best peer with fsync; 1.5 × the floor program | Met; the floor program varies between VMs |
| CPU per append at 30,000/s | 177 to 184 µs | 383 to 424 µs (Dragonboat) | Half of the best peer with fsync | Met: 42 to 47%, among peers that sustain the rate |
| Memory per node during catch-up | 292 to 451 MiB | 1,020 MiB or more (Kafka) | 512 MiB | Met at this backlog |
| One hot group | 160,000/s | 60,000 to 80,000/s (Dragonboat) | 100,000/s | Met |
| Batches of 100 records | 300,000 records/s | 100,000/s (Kafka, fsync) | No lower | Met |
| Idle node with 500 replicas | 1.2 to 1.6% of a core | 14 to 16% (NATS) | Under 3% | Met |
| Start with 10 times the data | 0.7 to 0.8 s at both sizes | Not measured | Unchanged | Met |

### Setup

An otherwise idle VM with 32 AMD EPYC vCPUs and one virtual ext4 disk, on a host with other tenants. 6 nodes are pinned to 4 cores each, and the load
generator has the other 8. There are 200 groups of 3 replicas, 4,000 producer connections, 1,000-byte telemetry records with Zipf keys, and one
tailing consumer. Load is open-loop, and a failed append counts as infinite. Entries list every run in order.

pacelog is commit `d42749b` in the rack restart, and `993988e` where no other is named. Each of its runs with load in the tables was read back and verified, except the profiled ones. The peers alternated with it on one VM.
Rows marked * alternated with an earlier commit on another VM of the same kind, under a load generator that cost more CPU; [journal/peer-comparison.md](peer-comparison.md) has
those runs. Most runs of the peers used `--verify=false`. [bench/results/](../bench/results) has the data, and the plots have one line per run.

### Rack restart

Two of the six nodes are killed for 60 s at 30,000 appends/s, and each misses 0.9 GB. The kernel limits every node to 100 MiB/s of disk and 1 Gbit/s.

```sh
sudo bench/compare.sh --cells rack --systems pacelog,kafka-zstd,kafka-zstd-quota --kafka-quota-mib 20 --warm-up 10s
sudo bench/compare.sh --cells rack --systems kafka-quota,dragonboat --warm-up 10s
sudo bench/compare.sh --cells rack --systems pacelog,kafka --warm-up 10s --payload random
```

| Payload | System | In step after, s | Worst 5 s p99, ms | p99 just before the restart, ms | Peak RSS, MiB |
|---|---|---|---|---|---|
| Telemetry | pacelog | 2.9 / 2.9 / 2.7 | 7.3 / 7.8 / 7.0 | 5.2 / 5.0 / 5.2 | 300 / 304 / 292 |
| | `baseline` * | 3.4 / 3.7 / 3.6 | 7.8 / 8.8 / 7.7 | 5.3 / 5.0 / 5.1 | 319 / 313 / 327 |
| | Kafka, zstd, unthrottled | 9.4 (contended host) / 8.9 / 9.1 | 623 / 688 / 733 | 29 / 21 / 18 | 1,020 / 1,020 / 1,021 |
| | Kafka, zstd, quota of 20 MiB/s | 61 / 66 / 67 | 95 / 71 / 60 | 21 / 20 / 23 | 1,040 / 1,150 / 1,170 |
| | Kafka, quota of 40 MiB/s * | 55 / 51 / 55 | 80 / 101 / 69 | 14 / 13 / 15 | 1,093 / 1,084 / 1,073 |
| | Dragonboat * | over 45 in all runs | failed appends / 7,897 / failed appends | 87 / 99 / 86 | 13,174 / 9,552 / 13,445 |
| Random | pacelog | 13.2 / 13.2 / 13.0 | 13.3 / 11.8 / 12.4 | 4.5 / 5.4 / 5.0 | 445 / 451 / 449 |
| | Kafka, unthrottled * | 16.0 / 14.9 / 14.4 | 1,253 / 1,163 / 1,204 | 18 / 16 / 14 | 1,319 / 1,291 / 1,421 |

| pacelog, ms | p99 before the kill | p99 in the second of the kill | Worst 1 s p99 of the catch-up | p99.9 of the catch-up |
|---|---|---|---|---|
| Telemetry | 4.4 / 3.9 / 4.0 | 29 / 35 / 32 | 9.7 / 10.2 / 8.3 | 11 / 13 / 11 |
| Random | 4.0 / 4.6 / 5.1 | 22 / 41 / 31 | 19 / 15 / 15 | 19 / 17 / 16 |

![p99 over time with telemetry; the rack is killed at -60 s](images/compare-rack.png)

![p99 over time with random bytes](images/compare-random-rack.png)

- A line ends shortly after its system is in step; the dashes mark 50 ms.
- Times start with the process, so Kafka's include the JVM's start and log recovery. They are polled every 0.25 s, which is as large as the margin of the first goal.
- The warm-up was 10 s for pacelog and Kafka, and 5 s for the others. Kafka's p99 was still falling at the kill, and had settled by the restart.
- Each quota had the lowest p99 of those tried: four without compression, and 20 and 40 MiB/s with zstd. No peer held 50 ms with any setting tried.
- The row of Kafka with zstd and a quota alternated with `993988e`, under a generator that collected its garbage at 4 GiB. Three more runs without any collection
  (`--generator-mib 32768`) were in step after 59 (contended host) / 61 / 63 s, with a worst p99 of 92 / 93 / 95 ms.
- The advantage in time comes mostly from compression. With random bytes, pacelog is only 8 to 19% sooner than Kafka, whose background writeback escapes the disk limit.

NATS and Kafka with fsync do not sustain 30,000 appends/s, so they ran at 2,000/s with 30 s of downtime. pacelog is commit `38cec1b` here.

```sh
sudo bench/compare.sh --cells rack --systems pacelog,kafka-fsync,kafka-fsync-quota,nats --rate 2000 --downtime 30s --warm-up 5s --kafka-quota-mib 5
```

| System | In step after, s | Worst 5 s p99, ms | p99 just before the restart, ms |
|---|---|---|---|
| pacelog | 0.8 / 0.8 / 0.8 | 2.6 / 2.5 / 5.0 | 2.5 / 2.5 / 4.5 |
| Kafka, fsync | 4.1 / 4.1 / 4.8 | 68 / 93 / 399 | 15 / 17 / 22 |
| Kafka, fsync, quota of 5 MiB/s | 7.1 / 7.6 / 6.8 | 2,359 / 1,499 / 2,458 | 12 / 13 / 20 |
| NATS | 7.9 / 7.3 / 7.5 | 188 / 131 / 98 | 3.6 / 4.3 / 3.6 |

### Steady state at 30,000 appends/s

```sh
bench/compare.sh --cells steady --systems pacelog,floor,dragonboat,kafka    # the runs used --warm-up 5s for all but Kafka
```

| System | p50, ms | p99, ms | p99.9, ms | CPU per append, µs | Peak RSS, MiB |
|---|---|---|---|---|---|
| pacelog | 2.0 / 2.1 / 2.0 | 4.0 / 4.3 / 3.8 | 6.3 / 7.6 / 5.8 | 179 / 184 / 177 | 255 / 266 / 264 |
| Floor program | 1.4 / 1.5 / 1.4 | 5.0 / 4.4 / 3.8 | 10.8 / 7.8 / 7.4 | 156 / 155 / 153 | 32 / 32 / 32 |
| `baseline` * | 1.8 / 2.2 / 1.9 | 4.9 / 6.9 / 5.2 | 8.6 / 10.9 / 9.2 | 352 / 346 / 356 | 290 / 275 / 279 |
| Kafka | 2.7 / 2.6 / 2.8 | 16 / 15 / 18 | 25 / 26 / 34 | 651 / 656 / 649 | 960 / 966 / 965 |
| Dragonboat | 17 / 16 / 16 | 34 / 35 / 38 | 50 / 69 / 55 | 383 / 415 / 424 | 762 / 785 / 781 |
| NATS (overloaded, one run) * | 426 | 2,327 | 2,736 | 388 | 1,158 |
| Kafka, fsync (overloaded, one run) * | 3,736 | 13,631 | 14,483 | 283 | 902 |

**The floor program's p99 varies between VMs.** It was 2.9 to 3.2 ms on an earlier one, of which pacelog's would be 1.2 to 1.5 times, and as low as 2.5 ms on
another. pacelog's p50 is 1.4 times the floor program's.

On another VM, commit `d42749b` had a p99 of 3.8 / 3.6 / 4.0 ms at 183 / 175 / 172 µs. Against `baseline`, CPU has halved. Overloaded Kafka with fsync gets to 283 µs
because waiting records share batches; pacelog needs 63 to 65% of that. **Kafka writes less**: 3.3 kB per append, against pacelog's 4.6 kB.

pacelog waits 200 µs to batch work, which the floor program does not, and it also compresses and writes segments and serves the consumer.
[journal/append-path.md](append-path.md) has what each cycle length costs in CPU and latency.

### Highest rate with p99 ≤ 50 ms

```sh
bench/compare.sh --cells max-rate --systems pacelog,floor --first-rate 130000
bench/compare.sh --cells max-rate --systems dragonboat,kafka --first-rate 45000
bench/compare.sh --cells max-rate --systems nats,kafka-fsync
```

The steps are 1, 2, 4, 8, 15, 30, 45, 60, 80, 100, 130, 160, 200, 250, 300, 400 and 500 thousand appends/s, and each is measured for only 3 s. A request
carries one record until five of a producer's requests are in flight; the records that wait then share a batch.

| System | Thousand appends/s | p99 at the next step, ms |
|---|---|---|
| pacelog | 250 / 250 / 200 | 59 / 52 / 60 |
| Floor program | 300 / 300 / 300 | 782 / 635 / 647 |
| `baseline` * | 200 / 80 (contended host) / 160 | unfinished / 52 / unfinished |
| Kafka | 80 / 100 / 100 | 61 / 50.4 / 72 |
| Dragonboat | 80 / 80 / 100 | 52 / 60 / 141 |
| NATS * | 4 / 4 / 4 | unfinished in all runs |
| Kafka, fsync * | 2 / 2 / 1 | unfinished / unfinished / 94 |

![p99 against the rate](images/compare-max-rate.png)

**Kafka and Dragonboat degrade more gently** past their limits: two steps later their p99 is 60 to 561 ms, while pacelog's appends are unfinished. The steps rise
gradually; a profiled run that started at 250,000/s from idle failed that step. The one shared disk understates NATS and Kafka with fsync, which sync a file per group.

### One hot group

```sh
bench/compare.sh --cells hot-group --systems pacelog --first-rate 60000
bench/compare.sh --cells hot-group --systems dragonboat,kafka --first-rate 30000
```

| System | Thousand appends/s with p99 ≤ 50 ms | p99 at that rate, ms | p99 at the next step, ms |
|---|---|---|---|
| pacelog | 160 / 160 / 160 | 43 / 48 / 49 | unfinished / 64 / 58 |
| Dragonboat | 80 / 80 / 60 | 40 / 49.7 / 25 | 112 / unfinished / 54 |
| Kafka | 45 / 30 / 30 | 18 / 9 / 9 | 178 / 71 / 56 |
| NATS * | below 4 / 4 / 4 | - / 22 / 48 | 76 / 126 / 301 |
| Kafka, fsync * | below 1 in all runs | | unfinished |

![p99 against the rate of one group](images/compare-hot-group.png)

At 100,000/s, pacelog's p99 is 33 / 17 / 16 ms. At 160,000/s the leader uses 3.3 of its 4 cores. A start from idle at 130,000/s often overloads it.

### Batches of 100 records

This section and the next are of commit `9555230`.

```sh
bench/compare.sh --cells batch --systems pacelog,kafka-fsync --first-rate 50000 --warm-up 10s
```

| System | Thousand records/s with p99 ≤ 500 ms | p99 at that rate, ms | First failed step, thousand/s |
|---|---|---|---|
| pacelog | 300 / 300 / 300 | 20 / 30 / 23 | 450 |
| Kafka, fsync | 100 / 100 / 100 | 38 / 94 / 28 | 150 |

![p99 against the rate of batched records](images/compare-batch.png)

### An idle node with 500 replicas

```sh
bench/compare.sh --cells idle --systems pacelog,kafka,nats,dragonboat --warm-up 10s --duration 5s
```

| System | CPU, % of a core | Peak RSS, MiB |
|---|---|---|
| pacelog | 1.2 / 1.6 / 1.4 | 39 / 39 / 39 |
| NATS * | 16 / 14 / 14 | 118 / 120 / 120 |
| Kafka * | 25 / 18 / 22 | 394 / 387 / 389 |
| Dragonboat * | 22 / 19 / 25 | 326 / 343 / 318 |

Kafka's figure may still include compilation, 10 s after the topic's creation.

### Memory and startup

Memory is the live heap, and for connections also the stack, after a collection. It excludes kernel socket buffers and the collector's headroom.
Connections vary by about 1.5 KiB from run to run (commit `d83dbdd`).

| Unit | Memory |
|---|---|
| Kafka connection, active; idle | 6.3 / 5.3 / 6.6 KiB; 5.9 / 7.1 / 4.4 KiB |
| The same with TLS and SCRAM | 19.8 / 18.7 / 19.5 KiB; 19.1 / 17.9 / 20.2 KiB |
| Kafka producer, per replica, in tables of 1,000 to 100,000 | 270 to 301 B |
| Named producer with a 16-byte name, per replica | 286 to 319 B |

A killed node counts for quorum 0.82 / 0.72 / 0.70 s after its start with 0.4 GB of retained data, and after 0.80 / 0.71 / 0.72 s with 4 GB. About 0.55 s
of that is WAL replay (commit `37caf14`, three nodes on an 8-core VM, 15,000 appends/s).

```sh
go test ./test/benchmark -run '^$' -bench ConnectionMemory -benchtime 1x -count 3 -timeout 30m
go test ./internal/replica -run '^$' -bench ProducerMemory -benchtime 1x
sudo pacelog-lab run bench/scenarios/operations/startup.yaml --kernel --binary bin/pacelog [--set steps.0.bytes=4GB]
```

### Why the goals are missed

#### Random bytes

The roofline of 10.0 s is 900 MB of values through a disk of 104.9 MB/s, of which live traffic takes 15 MB/s. This is one returning node in three runs
of `993988e` that also took 13.0 to 13.2 s, from `/proc/PID/io` every 0.5 s:

| Time since its start | Disk | Activity |
|---|---|---|
| 0 to 0.5 s | Reads 58 to 60 MB | WAL replay |
| 0.5 to 1 s | Writes 24 to 30 MB | Rejoins and starts to backfill |
| 1 to 12.5 s | Writes 104 to 105 MB/s, the kernel's limit | Backfill and live traffic, on 0.6 cores |
| 12.5 to 13 s | Writes 32 to 38 MB | Finishes |

The disk is saturated. Keys and batch headers make the backlog 1,008 MB, which is written as 1,016 to 1,020 MB, and live traffic grows by the same share.
Those bytes need 11.6 s, and the start loses another 0.75 s. Storing less than Kafka's header per batch would be needed to gain much.

#### CPU profiles and the limit at 300,000/s

`perf record -a -g` for 2 s during a further run at each rate, with `--verify=false`:

| Share of the six nodes' CPU, % | 30,000/s (5.1 cores) | 300,000/s (15.4 of 24 cores) |
|---|---|---|
| zstd and copying for segments | 10 | 29 |
| Client requests and responses | 14 | 23 |
| Consensus, producers and the rest of the node | 13 | 13 |
| LZ4 for the WAL | 0 | 11 |
| Peer sockets | 24 | 7 |
| WAL and segment I/O | 14 | 7 |
| The tailing consumer | 7 | 2 |
| Go scheduler, polling, garbage collection, interrupts and other | 19 | 8 |

At 300,000/s the nodes have a third of their cores left. Two shared resources run out first:

- **The load generator uses 7.6 of its 8 cores**: 31% to write requests, 27% to generate them and 23% to read responses. In the profile, a leader
  committed every append within 20 ms, while the client's p99 of that step was 42 ms. That run passed; the three that also verified did not.
- **The one disk** would have to take 1.2 GB/s. Its writes become slow, so the nodes compress their WALs.

### Not measured

- Kafka with quotas below 40 MiB/s without compression or below 20 MiB/s with it, or with more than one quota under fsync.
- Random bytes outside the rack restart, and there for any system but pacelog and unthrottled Kafka. No other peer is set to compress.
- Batches on Kafka without fsync, and `baseline` in the cells for one group, batches and an idle node.
- Any system with one disk per node. [The fleet](#the-fleet-on-60-machines) has pacelog alone on 60 machines.

## The fleet on 60 machines

60 servers in 15 racks and 30 load machines, each a virtual machine with 4 AMD EPYC cores and the shipped binary (commit 84d9f0b) with
default settings. Disks are capped at 100 MiB/s. 2,000 compacted groups (500 with 5 replicas, `compaction.retain.bytes` 128 MiB) take
300,000 telemetry appends/s from 40,000 producers, each with its own connection and ID, with Zipf 0.8 keys and tailing consumers.

**The machines are joined by software tunnels**, which take over a core of each machine. Under this load a TCP echo between two of them
has a median of 6 to 7 ms and a p99 of 24 ms (21 to 49 ms by machine). An append needs two such round trips, so its p99 is above 50 ms
with or without a fault. These runs cannot show the latency goal; they show what a fault adds. Each figure is from one run.
The load generator's garbage collector, which ran with Go's defaults, may add to the tail; that was not measured here.

```sh
pacelog topic create t3 --policy compact --groups 1500 --set compaction.retain.bytes=134217728
pacelog topic create t5 --policy compact --groups 500 --replicas 5 --set compaction.retain.bytes=134217728
# on load machine I of 30, and likewise for t5 with --rate 75000 --keys 10000:
pacelog bench t3 --rate 225000 --keys 30000 --duration 2060s --process-count 30 --process-index I --start-time T --subset AFFECTED --json
pacelog bench merge *.json
```

### A rack of 467 groups, down for 30 minutes

![p99 and backlog around the restart](images/fleet.png)

| Measure | Result | Goal |
|---|---|---|
| In step, per server, with 2.7 GB to fetch | 33, 35, 36 and 36 s; the disk's cap allows 26 s | 2 minutes: met |
| Counts for quorum in all groups | 1.2 to 1.3 s after the start | 2 s: met |
| Every window within 50 ms | None after the restart, and almost none before | **missed** |
| Batches that their leader acknowledged within 50 ms of arrival | 99.96% during catch-up, 99.87% in the 4 minutes before | |
| Records | 618 million acknowledged and none failed; none lost, duplicated or reordered | met |
| `pacelog cluster verify`, after the load | All 2,001 groups equal; 965 GiB in 267 s | met |
| Compression | 5.8 times. Compacted ranges came as 0.6 MB of snapshot per server | |
| A server loses power | Its 34 groups paused for at most 0.96 s | 1.2 s: met |
| A server's disk is capped at 3 MiB/s for 40 s | 34 groups moved within 2 s; two more when their previous change was 60 s old | 3 s: met |
| Peak memory of a server | 474 MiB | 512 MiB: met |

The clients' p99 in ms, as the median and the worst of the 5 s windows:

| Phase | 3 replicas | Affected alone | 5 replicas | Affected alone |
|---|---|---|---|---|
| The 45 s before the rack is killed | 80 (87) | 79 (106) | 72 (91) | 64 (72) |
| The window of the kill | 93 | 340 | 87 | 104 |
| The rack is down | 68 (371) | 76 (461) | 64 (105) | 58 (117) |
| Catch-up | 68 (77) | 64 (68) | 59 (68) | 69 (82) |
| Power loss | 73 (83) | | 63 (72) | |
| Slow disk | 74 (88) | | 57 (71) | |
| A separate minute with TLS and SCRAM, no fault | 75 (170) | | 64 (153) | |

The worst windows of the outage fell within 35 s of each other; no server logged an event then, and the cause is unknown. With TLS, all
18 million records were verified, and some groups moved for overload in the load's first seconds.

### Cost per server

5,000 appends/s per server, a quarter of the groups with 5 replicas, without the tunnels' CPU. The machines' processors vary.

| Servers | Build | Cores per server | Peak memory, MiB |
|---|---|---|---|
| 60 | 84d9f0b | 0.80 | 474 |
| 60, with TLS and SCRAM | 84d9f0b | 0.89 | 444, after a minute |
| 6, 12 and 60 | Three commits before 0.1.0 | 1.09, 1.11 and 1.01 | 333 after 30 s, 398 and 475 |

[Scale](#scale) has the figures for 200 servers and 20,000 groups, which are from simulation.

## Catch-up

![Append p99 and backlog while a rack of four nodes fetches its backlog of random bytes](images/catch-up.svg)

The scenarios are in `bench/scenarios/catch-up/`. [The lab](../test/lab/README.md) explains the profiles, the roofline and
the two kinds of limit. Every run verified all records and compared the replicas. Latencies are in
milliseconds, from the restart until all replicas are in step; p99 is that of the worst 5 s window. With
three racks every group is affected.

```sh
go build -o bin/ ./cmd/pacelog ./test/cmd/pacelog-lab
sudo bin/pacelog-lab run bench/scenarios/catch-up/rack.yaml --kernel --binary bin/pacelog --payload random
```

`bench/catch-up.sh` compares two builds in turn; run it without arguments for its usage.

### A rack of 12 nodes

60,000 appends/s; four nodes return with 9.4 GB to fetch. Shipped binary of commit `d42749b` (rows with *: `36e6c16`), default settings, kernel limits. The nodes and the load
generator share one 32-core AMD EPYC VM with one virtual disk. Each line is one run. The goals are 1.25 times the roofline, 50 ms at p99 and
p99.9, and a p99 within 10 ms of that before the restart. Figures above 50 ms are bold.

| Scenario | Payload | Quorum | In step | × roofline | p99 before | p99 | p99.9 |
|---|---|---|---|---|---|---|---|
| `rack` | telemetry | 0.8 s | 5.2 s | 1.16 | 14 | 37 | 46 |
| `rack-1000-groups` | telemetry | 0.8 s | 5.8 s | 1.34 | 12 | 40 | **52** |
| `rack-network` | telemetry | 0.6 s | 8.7 s | 1.03 | 13 | 27 | 37 |
| `rack-replay` | telemetry | 0.9 s | 5.8 s | 1.32 | 29 | **79** | **99** |
| `rack-surge` | telemetry | 0.8 s | 8.7 s | 1.77 | 14 | **67** | **84** |
| `rack-slow` | telemetry | 1.5 s | 5.6 s | 1.25 | 7 | 14 | 21 |
| `second-failure` | telemetry | 1.1 s | 5.5 s | 1.22 | 29 | **54**, with the failover | **238** |
| `rack` | random | 0.8 s | 37.1 s | 1.44 | 13 | **58** | **64** |
| `rack-1000-groups` * | random | 1.1 s | 52.1 s | 2.02 | 20 | **100** | **110** |
| `rack-network`, at commit `0c4fbd4` | random | 0.5 s | 59.3 s | 1.20 | 13 | 39 | **55** |
| `rack-replay` * | random | 1.1 s | 40.3 s | 1.59 | 36 | **62** | **79** |
| `rack-surge` * | random | 0.7 s | 44.6 s | 1.58 | 10 | **75** | **85** |
| `rack-slow` * | random | 1.4 s | 33.0 s | 1.26 | 7 | 14 | 18 |
| `second-failure` * | random | 0.9 s | 35.9 s | 1.40 | 12 | **58**, with the failover | **79** |

**With telemetry, the replay and the surge miss both the time and the latency goal, and with random bytes most runs do.** Only
`rack-slow` stays within 10 ms of its p99 before. The shared machine is part of the cause:

- With random bytes the nodes together write about 620 MiB/s to the one disk, and 870 in the surge, and read 300. A device write then takes 1.4 to 3.2 ms instead of 0.15.
- With random bytes the surge alone has a p99 of 48 ms, after the catch-up.
- The VM's host took 0.7 to 3.1 cores on average during the runs of `d42749b`, 1.3 during the 1,000-group run with random bytes, and at most 0.3 during the others.

On less contended VMs of the same kind, whose hosts took at most 0.13 cores, `d42749b` ran two scenarios three times each with telemetry:

| Scenario | × roofline | p99 | p99.9 |
|---|---|---|---|
| `rack-replay` | 1.13, 1.14, 1.13 | 42, 37, 36 | **60**, 46, 42 |
| `rack-surge` | 1.17, 1.12, 1.17 | 30, 29, 28 | 38, 36, 36 |

Six nodes on such a VM (`--set nodes=6 --set groups=200 --set workloads.0.rate=30000 --set steps.1.bytes=4500MB`) meet every goal with telemetry. Three runs were in step
after 4.1 to 4.5 s, 0.93 to 0.99 times the roofline, with a p99 of 8 to 11 ms against 6 to 8 before, and a p99.9 of 11 to 14 ms.

### A quarter of that rack

Three nodes with the same load, groups and backlog per node, on an 8-core VM: add `--set nodes=3 --set groups=100
--set workloads.0.rate=15000 --set steps.1.bytes=2250MB`. One run each, or the range of two or three.

| Scenario | Limits | Payload | In step | × roofline | p99 before | p99 | p99.9 |
|---|---|---|---|---|---|---|---|
| `rack` | kernel | telemetry | 4.5–4.6 s | 1.01–1.03 | 7–10 | 15–27 | 21–41 |
| `rack` | kernel | random | 30.0–30.6 s | 1.15–1.18 | 5 | 12–13 | 14–16 |
| `rack-1000-groups` (250) | kernel | telemetry | 4.8 s | 1.04 | 3 | 5 | 9 |
| `rack-1000-groups` (250) | kernel | random | 31.3 s | 1.20 | 2 | 10 | 12 |
| `rack-network` | kernel | telemetry | 8.2 s | 0.97 | 2 | 5 | 9 |
| `rack-network` | kernel | random | 59.3 s | 1.21 | 2 | 12 | 13 |
| `rack-replay` | kernel | telemetry | 5.4–5.5 s | 1.19–1.22 | 18–23 | 32–34 | 38–41 |
| `rack-replay` | kernel | random | 31.0–32.7 s | 1.18–1.26 | 16–20 | 21–34 | 24–40 |
| `rack-surge` (10,000 to 30,000/s) | kernel | telemetry | 4.7 s | 0.97 | 3 | 21 | 29 |
| `rack-surge` (10,000 to 30,000/s) | kernel | random | 34.5 s | 1.21 | 4 | 25 | 30 |
| `rack-slow` (3,000/s, 450 MB) | kernel | telemetry | 5.7 s | 1.24 | 8 | 11 | 15 |
| `rack-slow` (3,000/s, 450 MB) | kernel | random | 33.5 s | 1.26 | 5 | 8 | 11 |
| `rack` | emulated | telemetry | 6.1 s | 1.28 | 17 | 33 | 42 |
| `rack` | emulated | random | 40.4 s | 1.47 | 19 | 27 | 33 |
| `rack-slow` (3,000/s, 450 MB) | emulated | telemetry | 13.8 s | 2.51 | 43 | 39 | 45 |
| `rack-slow` (3,000/s, 450 MB) | emulated | random | 101.1 s | 3.17 | 43 | 45 | **51** |
| `rack-jitter` | emulated | telemetry | 7.9 s | 1.66 | **76** | **98** | **133** |
| `rack-jitter` | emulated | random | 46.2 s | 1.66 | **56** | **106** | **108** |

Kernel limits add no fsync time and no delay. The emulated slow profile has 4 ms of each, so appends take 43 ms at p99
before the restart, and the sources have little room for reads. The jittery network is above the target without any fault.
[journal/wal-bypass.md](wal-bypass.md) accounts for the distance to the roofline.

### Other cases

Kernel limits on the 8-core VM, one run with each payload. Pairs are telemetry, then random.

| Scenario | Result |
|---|---|
| `long-absence`, commit `d42749b` on 32 cores | 272 MB missed, 196 MB left by compaction. In step after 1.2 and 2.4 s, with 25 and 186 MB sent, which is 0.88 and 0.91 of the lab's estimate of the stored size. At most 18 MB in flight. |
| `second-failure`, three nodes | The longest pause of a group was 0.27 and 0.25 s. The windows after the failover had a p99 of 11 and at most 26 ms. |
| `rebuild` | A wiped node with 100 replicas was in step after 2.9 and 18.7 s, with a worst p99 of 4 and 7 ms. |
| `many-producers` | With 2,000 producers per group, the node counts for quorum after 1.1 and 1.2 s. |
| `interrupted-transfer` | A source slowed, all compacted, one was killed, and then the receiver. Of 2.1 GB of random bytes it received 1.1 GB before and 1.0 GB after its crash. Of 1.6 GB of stored telemetry (`--set steps.1.bytes=11GB`) it received 1.1 and 0.2 GB; compaction removed the rest. |
| `rack-settings`, three nodes, random only | The cap fell to 1 MiB and the latency target to 15 ms, for 5 s each. The bytes in flight followed the cap. In step after 30.6 s, with a worst p99 of 12 ms. |
| `compaction-few-keys` | Worst p99 25 and 9 ms. At most 462 MiB resident. |
| `compaction-distinct-keys` | Worst p99 13 and 9 ms. Write amplification 1.6 and 2.5, as with few keys. At most 471 MiB resident. |
| `slow-follower` | At most 474 MiB resident on any node. The largest uncompacted log was 112 and 180 MiB, with 32 MiB retained. In step 1.8 and 30.6 s after the disk recovers. With random bytes the p99 was 5 to 8 ms before and at most 21 ms in any window. With telemetry two windows of 120 had **52 and 97 ms**, of unknown cause, and the rest at most 31. |

### On a saturated host

In the device models (`go test -v -run OtherPrograms ./internal/storage/iosched`) a 100 MiB/s disk then gives 9 to 16 MiB/s, and p99 rises by up to 15%.
A 5 MiB/s disk gives 3.7 MiB/s, and p99 doubles. Real nodes with starved processors received [2 to 4 MiB/s](io-scheduler.md#a-saturated-host).

## Overload and leadership

Each row below is a file in `bench/scenarios/leadership`, run with every record verified:

```
go run ./test/cmd/pacelog-lab run bench/scenarios/leadership/slow-disk.yaml
sudo pacelog-lab run bench/scenarios/leadership/slow-disk.yaml --kernel --binary pacelog
```

Commit `c44c184`. The nodes and the load generator shared one 8-vCPU virtual machine, of which five were used; their speed varied from run to run.
Unless the file says otherwise, that is three nodes in the lab profile at 5,000 appends/s each. Figures are single runs unless a row gives several.
Rows with * are of commit `d42749b` on 32 vCPUs.
"Kernel" is the shipped binary under [kernel limits](../test/lab/README.md#emulated-and-kernel-limits). A file's description has the options for its variants.

### One leader is too slow

| Scenario | Groups moved after, kernel | Emulated | p99 under 50 ms after |
|---|---|---|---|
| `slow-disk` | 1.3 to 1.6 s | 1.3 to 1.6 s | At once |
| `slow-sync` | | 1.3 to 1.5 s | At once |
| `starved-cpu` | 1.5 to 1.7 s | 1.7 to 2.0 s | 2 s |
| `starved-cpu` *, three runs | **3.3, 4.1 and 5.7 s** | | 5 s in the run with 4.1 s |
| `hot-groups` | 6 of 10 groups | 1.6 to 2.1 s: 7 of 10, and 5 by later balancing | 2 s; emulated 3 s |
| `slow-after-change` | From 1.3 s; the recently moved groups when their change was 60 s old | From 1.2 s | At once, with at most 66 refusals and no failed append |

### All nodes are overloaded

`overload` runs for 10 minutes on the slow profile with random payloads. The capacity is the highest rate that it holds for as long without
a refusal, set with `--set steps.0.rate`. Under kernel limits 8,500 appends/s held and 9,000 did not (measured shortly before that commit).
On emulated disks, where compaction's reads share the queue, it was a little under 6,000: that rate had 3,730 refusals.

The emulated rows are from commit `56a71ea`, on 32 vCPUs that other work saturated (load average 160 to 270), so their latencies are those of a loaded host.
No run changed a leader, and the peak RSS was 471 MiB of a limit of 512.

| Offered per second | Acknowledged per second | Lowest minute | p99 before | p99 after the load drops |
|---|---|---|---|---|
| 85,000, kernel * | 9,580 | 9,527 | 8 ms | 12 to 25 ms from 5 s on, beside other work |
| 19,500, emulated | 6,383 | **5,164** | 46 to 57 ms | 54 to 58 ms from 5 s on |
| 40,000, `overload-large-group`, emulated | 4,879 | 4,340 | 43 to 45 ms | **473 ms** after 5 s, 49 to 57 ms from 10 s on |

The emulated rate starts at 8,600 and falls as compaction begins. `overload-large-group` writes each byte twice and reads it once, for which its
disk allows about 5,400 appends/s. Its uncompacted log peaked at 2,675 MiB: 1.25 times the 2 GiB that it retains, plus 115 MiB.

### Floods and fast hardware

The table gives the worst p99 of the other groups or producers in any 5 s. In the last column another cluster ran on the same machine.
One of their appends was refused, in that column's `flood-producer`.

| Scenario | Kernel, two runs | Emulated | Kernel, shared machine |
|---|---|---|---|
| `flood` | 39, 34 ms | 28 ms | 35 ms |
| `flood` on shared connections | 40, 35 ms | 31 ms | 42 ms |
| `flood-connections` | 26, 24 ms | 29 ms | 59 ms |
| `flood-producer` | 38, 39 ms | 30 ms | 72 ms |

These have no disk or network limit. They are three runs each of the shipped binary, and none had a refusal.

| Scenario | Result |
|---|---|
| `one-hot-group` | 100,000 appends/s, never limited. p99 is 59 to 65 ms in the first 5 s, and 47 to 92 ms afterwards |
| `rate-steps` | Never limited. At 80,000 appends/s the p99 of single seconds is 78 to 179 ms, with the processors over 70% busy |
| `batch-steps` | At 150,000 records/s the worst second has a p99 of 25 ms, 146 ms and 1.9 s. In the last run WAL writes slowed 2 s before anything was limited |
| `large-batches` | 192 to 226 of 300 MB/s, with the processors about 80% busy. Emulated: 243 MB/s, and 248 without admission control |
| `bulk-beside-quiet`, its first 3 s on 32 vCPUs, shortly before commit `b7efdb9` | The quiet p99 is at most 10 ms, and that of the bulk load 20 to 22 ms in its first full second |

### Failover

The gap is the longest time that a group acknowledged nothing, for a client that follows leader hints and polls metadata.
[The next release's figures](figures-0.3.0.md#failover) have the times that stock clients see, and the settings that shorten them.
All rows but the last are under kernel limits.

| Scenario | Last group elected after | Gap | Note |
|---|---|---|---|
| `leader-lost`: SIGKILL * | 99 ms | 141 ms | At `c44c184`, emulated: gap 268 ms. In `slow-after-change`: 296 ms |
| `leader-lost`: SIGSTOP * | 730 ms | 818 ms | |
| `leader-cut-off`: from its peers, or from everyone | 852, 853 ms | 898, 923 ms | |
| `leader-lost`: SIGTERM, two runs | 0.9 s, one group at a time | Under 48 ms | No failed append; p99 13 and 12 ms |
| `terminate-rack`, 6 nodes at 5,000 appends/s each * | 0.9 s | Under 42 ms | No failed append; p99 15 ms. On 8 vCPUs it is 56 to 84 ms, and 63 to 71 ms before the signal |
| `disk-failure`: hang, error, full | 1,046, 20, 30 ms | Under 80 ms | In step 1.3 to 1.8 s after the repair |

After SIGSTOP, stock producers with [shorter timeouts](../docs/clients.md#without-a-proxy) waited 2 to 4 s (`BenchmarkFailover` in `test/external/clients`).

### Stability

| Scenario | Leader changes |
|---|---|
| `flapping-link` and `crash-loop` (kernel), `one-way-partition` and `alternating-disk`, at least 10 minutes each | One for each group of the faulty node, at its first failure, and none afterwards. `alternating-disk` had one window of 120 above 50 ms, at 74 ms |
| `partial-partition`, 10 minutes | None |
| `stalls` | None. Only its phase with saturated processors had refusals |
| `saturated-cpu`, kernel, on two cores | None |
| `rebalance`, kernel | None during catch-up. 70 to 78 s after it, the nodes went to 35, 32 and 34 groups at 5.7, 5.4 and 5.2 MB/s, with a p99 of at most 19 ms |

### Limits

- `overload-large-group` needs 5 to 10 s to return to normal latency: its clients hold 16,000 appends, and the disk has room for about 2,200 more a second.
- On a slow disk with one queue for reads and writes, p99 is 50 to 58 ms while compaction pays the debt of an overload. Once compaction
  keeps pace with the overload, `overload` acknowledges 86 to 97% of 6,000 appends/s, a capacity that counts the minutes before compaction begins.

- When a rack of four is killed among 12 nodes on one machine, the last of its groups is elected after 61 to 208 ms (14 runs). At 60,000 appends/s on a contended host, that window's p99 is 102 to 202 ms.

## What operations cost

The worst p99 of any 5 s window, in ms, for each run. The goal is 50. No append failed, and every record was verified.

| Scenario in `bench/scenarios/operations/` | Nodes | Took | Telemetry | Random bytes |
|---|---|---|---|---|
| `join`: 50 replicas move to a new node | 3 + 1 | 13 to 15 s | 7, 9 | 15, 7, 9 |
| `decommission-live` | 4 | 16 to 18 s | 7, 10 | 21, 19, 21 |
| `decommission-dead`, with the SIGKILL before it | 4 | 14 to 17 s | **94**, 10 | 18, 15, 17 |
| `replica-count`: 3 to 5 and back | 5 | 12 to 16 s, and under 2 s | **83**, 13, 13 | 39, 25, 25 |
| `rolling-restart`, each node down for 10 s | 3 | 133 to 135 s | 10, 13 | 16, 18, 18 |
| `dead-node`: one group of 10 GB, at 5,000 appends/s | 4 | 13 s | 10 | not run |

Two runs missed the goal. The 94 ms is the window of the SIGKILL; the decommission after it stayed at 7 ms. The 83 ms
is the window in which all five nodes deleted their surplus replicas from the one file system that they shared.

The load is 15,000 appends/s in 100 groups, and the moves start with 1 GB stored. All nodes and the load share one
machine of 8 cores. The kernel limits each node to 100 MiB/s and 1 Gbit/s, and adds no fsync time or network delay.

```sh
sudo pacelog-lab run bench/scenarios/operations/join.yaml --kernel --binary bin/pacelog --payload random
```

## Client benchmarks

```sh
go test ./test/benchmark -run '^$' -bench . -benchtime 1x -timeout 30m
```

Three nodes with `GOMAXPROCS=4` and all clients share one VM with 8 AMD EPYC cores, over loopback, with no throttles.
Ranges cover three runs. Every run verifies its records.

### Append, tail and replay

2,010 idempotent producers send 6,000 telemetry records/s, one per request, to 30 partitions; at 1 MB, 30 producers
send 30/s. Kafka clients talk to the leader. HTTP clients use any node, so two thirds of their requests are forwarded.
TLS includes authentication.

| Record | TLS | Protocol | CPU per append, all nodes | Append p99, ms | Tail p99, ms | Replay, MB/s |
|---|---|---|---|---|---|---|
| 100 B | no | Kafka | 521–559 µs | 8.8–27 | 0.3 | 94–117 |
| | | HTTP | 584–635 µs | 12–27 | 0.5–0.7 | 116–132 |
| | yes | Kafka | 516–562 µs | 4.7–6.5 | 0.3–0.4 | 90–96 |
| | | HTTP | 626–639 µs | 25–33 | 0.6–0.8 | 89–96 |
| 1 KB | no | Kafka | 540–579 µs | 5.9–12 | 0.2–0.4 | 361–461 |
| | | HTTP | 630–665 µs | 12–27 | 0.6–0.9 | 283–334 |
| | yes | Kafka | 567–603 µs | 5.9–8.5 | 0.3–0.4 | 317–362 |
| | | HTTP | 617–673 µs | 12–33 | 0.7–1.8 | 271–299 |
| 1 MB | no | Kafka | 52–55 ms | 20–24 | 0.9–1.1 | 272–652 |
| | | HTTP | 52–57 ms | 35–45 | 6.3–6.8 | 387–650 |
| | yes | Kafka | 52–58 ms | 20–25 | 2.7–4.0 | 463–517 |
| | | HTTP | 57–58 ms | 27–33 | 7.7–8.8 | 456–476 |

- **CPU.** HTTP costs 1.0 to 1.25 times as much as Kafka; the goal is at most 2.
- **Tail** is the time from an acknowledgement until a consumer has decoded the record, under that load. The goal of
  5 ms is met except for 1 MB records over HTTP, which the benchmark reads in base64.
- **Replay** is one consumer reading what the run wrote, in under a second, so it shows the protocols' cost and not
  the disk's.

With random bytes (TLS, one run), CPU per append for Kafka and HTTP is 578 and 634 µs at 100 B, 545 and 674 µs at 1 KB,
and 34 and 38 ms at 1 MB. Replay is 77 and 63, 118 and 129, and 378 and 356 MB/s.

### Replay from a limited disk

```sh
go run ./test/cmd/pacelog-lab run bench/scenarios/replay.yaml
```

One Kafka consumer reads 69 MB/s from a node with a 100 MiB/s disk over its first 20 s, and 73 MiB/s once the rate has
ramped up, while the syncs of 300 live appends/s take 22% of the disk. With 30 appends/s it reads 79 MB/s and 83 MiB/s.
The goal is 80% of the disk. These are single runs on a shared 32-core machine.

### Reconnecting fleet

Producers log in to one node at once, each with a full TLS handshake and its own user, and look up a topic of 2,000
partitions. Meanwhile others append 15,000 records/s. 667 is one server's share of 40,000 producers on 60 servers.

| Protocol | Producers | All connected after | Others' p99 meanwhile, ms | Others' maximum, ms |
|---|---|---|---|---|
| Kafka, SCRAM | 667 | 3.0–3.4 s | 31–49 | 45–118 |
| Kafka, SCRAM (two runs) | 5,000 | 27 s | 101–107 | 324–364 |
| HTTP, basic | 667 | 1.8 s | 35–46 | 68–83 |
| HTTP, basic | 5,000 | 11–12 s | 38–53 | 131–270 |

Before the reconnect the p99 is 9 to 33 ms. The goal is 50 ms for a server's share.

## Segments

From `go test -run '^$' -bench . ./internal/storage/segment ./internal/storage/compaction`. These are counts
and sizes, which depend little on the machine.

| Measure | Result |
|---|---|
| Bytes written per byte of blocks (496 KiB of batches per write, a sync after every third) | 1.19 for JSON, 1.01 for random values |
| Sync calls per sync, directory and manifest included | 1.05 to 1.15 |
| Bytes read per stored byte, sequential, 1 MiB per read | 1.00 to 1.10 |
| Opening 1,000 segments | 48 KiB read, 200 KB of memory, no file left open |
| Compaction in ten advances, bytes read and written per stored byte | 20 keys: 1.03 and 0.001. All keys distinct: 2.2 and 0.007. 100,000 keys in 300,000 records: 4.4 and 2.4. |

## Simulator

Seeds 1 to 100,000 pass at commit 56a71ea, every tenth twice (`pacelog-sim run` in 40 ranges of 2,500, about 9 core-hours).
The tables are of that commit. At d42749b, seeds 1 to 15,000 pass and every planted bug is caught.

| Event | Count | Seeds |
|---|---|---|
| append committed | 94,687,590 | 99,891 |
| retry deduplicated | 3,742,103 | 91,468 |
| append remapped | 24,350 | 12,287 |
| linearizable read | 12,454,990 | 99,610 |
| follower read with an exact label | 15,490,220 | 100,000 |
| checkpoint installed | 602,806 | 80,894 |
| leader with a gap | 20,601 | 10,196 |
| backfill source change | 341,491 | 55,316 |
| backfill KiB of snapshots | 1,327,997 | 26,459 |
| power loss during a WAL bypass | 100,710 | 25,299 |
| purge point advanced | 95,544 | 33,396 |
| retention change confirmed | 183,226 | 36,539 |
| deletion by age checked | 390,354 | 26,719 |
| joint membership | 772,065 | 81,933 |
| node decommissioned | 26,153 | 18,769 |
| rollback detected | 120,759 | 48,949 |
| copy restored | 17,931 | 13,328 |
| recent copy restored | 67,155 | 24,068 |
| files overwritten | 23,372 | 16,684 |
| twin started | 58,677 | 24,607 |
| copy confirmed | 51,702 | 29,862 |
| data quarantined | 139,246 | 54,335 |
| damage detected | 11,255 | 7,060 |
| crash inside a storage call | 48,920 | 22,833 |
| crash during recovery | 5,187 | 4,227 |
| voluntary change after a minute | 24,671 | 12,850 |
| rule 4 checked | 400,851 | 100,000 |

### Scale

These figures are from simulation: `pacelog-sim scale` at commit 6eff2f2, one run, with 200 servers in 50 racks, 20,000 groups of three replicas, 0.5 ms one-way delay and 100 MiB/s disks. Times are virtual, so they count timers, disks and round trips but no processor time. The run takes 4 minutes and 8 GB.

| Step | Result |
|---|---|
| All servers registered | 0.74 s |
| All groups created and led | 0.25 s |
| Idle traffic sent per server | 426 frames/s, 254 kB/s |
| All groups led again after a rack loses power | 1.04 s |
| The rack holds every record after its restart (one missed append per group) | 0.78 s |

Idle traffic grows with the number of groups, because each leader repeats its announcements to every server every 5 s.

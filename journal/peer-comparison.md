# Comparison with Kafka, NATS, Dragonboat and the floor program

The method and its inequalities are in [bench/README.md](../bench/README.md). [figures-0.2.0.md](figures-0.2.0.md) has the last figures. Up to "Second round", all runs used an otherwise idle VM with 32 AMD EPYC vCPUs and one virtual ext4 disk: 6 nodes pinned to 4 cores each, 200 groups, 4,000 producer connections, telemetry records, and `--verify=false`. Entries list every run in order.

The VM's host had other tenants. † marks a run from a group of runs during which the vCPUs together waited more than 100 s for the host, at least 5% of their time.

## Steady state at 30,000 appends/s

Commit 8bba426, no limits, 10 s measured after a warm-up of 10 s.

| System | p50, ms | p99, ms | p99.9, ms | CPU per append, µs | Peak RSS, MiB |
|---|---|---|---|---|---|
| Floor program | 1.5 / 1.5 / 1.4 | 3.4 / 3.7 / 3.4 | 6.6 / 7.3 / 5.5 | 208 / 208 / 204 | 32 / 34 / 31 |
| pacelog, first working version | 2.7 / 2.0 / 2.0 | 8.0 / 5.4 / 6.0 | 12.5 / 9.6 / 10.1 | 345 / 352 / 352 | 288 / 281 / 280 |
| Dragonboat | 18 / 15 / 14 | 37 / 35 / 27 | 47 / 75 / 37 | 403 / 417 / 414 | 1,004 / 1,012 / 1,050 |
| NATS, fsync | 449 / 401 / 387 | 1,597 / 1,106 / 1,745 | 2,212 / 1,319 / 1,982 | 391 / 370 / 379 | 1,595 / 1,458 / 1,454 |
| Kafka, fsync, first tuning | 3,932 / 4,145 / 3,736 | 13,828 / 13,763 / 13,238 | 14,877 / 14,746 / 14,156 | 284 / 254 / 256 | 600 / 675 / 697 |
| Kafka, no fsync, first tuning | 97 / 35 / 31 | 5,702 / 289 / 1,081 | 5,931 / 1,196 / 1,434 | 770 / 779 / 784 | 968 / 977 / 959 |

The last row does not represent Kafka; see the next section. Kafka with fsync uses less CPU per append than pacelog here, but it is overloaded, and the generator then merges a producer's waiting records into batches.

That version of pacelog misses two goals. Its p99 is 1.5 to 2.4 times the floor program's, against a goal of 1.5. Its CPU per append is 85% of Dragonboat's, against a goal of half; half is about what the floor program needs without a consumer.

## Tuning Kafka

The first guess was many threads, since fsync blocks them. Without fsync that was wrong: the brokers used 23 of their 24 cores. One run each, commit a592915, 5 s measured:

| fsync | Request handlers, network threads, fetchers | Warm-up, s | p50, ms | p99, ms | CPU per append, µs |
|---|---|---|---|---|---|
| no † | 32, 4, 8 (first tuning) | 20 | 38 | 212 | 763 |
| no † | 8, 3, 1 (Kafka's defaults) | 20 | 127 | 4,719 | 493 |
| no † | 2, 2, 1 | 20 | 26 | 127 | 367 |
| no † | **4, 2, 2** | 20 | 3.8 | 27 | 629 |
| yes | 8, 3, 2 | 10 | 4,194 | 9,568 | 186 |
| yes | **64, 8, 4** | 10 | 3,097 | 8,454 | 314 |

The bold rows became the settings, and the default warm-up became 20 s. Single runs on a contended host rank these only roughly, and better settings may exist. With the chosen ones, Kafka without fsync had a p99 of 13, 40 and 21 ms at the end of the downtime in the rack restarts below, on four brokers. No setting tried lets Kafka with fsync sustain this rate.

## Highest rate with p99 ≤ 50 ms

Commit a592915, no limits, 3 s per step.

| System | Appends/s | p99 at the next step, ms |
|---|---|---|
| Floor program | 200,000 † / 250,000 / 400,000 | 52 / 51 / unfinished |
| Dragonboat | 60,000 † / 60,000 / 100,000 | 87 / 52 / 126 |
| NATS, fsync | 4,000 † / 4,000 / 4,000 | unfinished / 424 / unfinished |

The results rise as the host's contention falls, so the third runs are the best estimate of the hardware.

## Rack restart

Commit 588306a, 30,000 appends/s, 60 s of downtime (0.9 GB of records per returning node), 100 MiB/s and 1 Gbit/s per node through cgroup v1 and `tbf`, `--warm-up 5s --catch-up-timeout 55s`. All runs but Kafka's first are †.

| System | In step after, s | Worst 5 s p99, ms | p99 just before the restart, ms | Peak RSS, MiB |
|---|---|---|---|---|
| Kafka, no fsync, unthrottled | 16.2 / 15.5 / 16.0 | 1,065 / 930 / 1,696 | 13 / 40 / 21 | 1,328 / 1,322 / 1,343 |
| Dragonboat | over 55 in all runs | failed appends / failed appends / 14,615 | 92 / 91 / 88 | 10,401 / 18,080 / 12,612 |

Kafka's time includes the start of the JVM and log recovery. Its writes go through background writeback, which cgroup v1 does not limit, so in effect only the network limit applied to it. Dragonboat's queue limits of 64 MiB did not bound its memory; smaller ones were not tried.

## Later runs of pacelog

At d5ab82b, pacelog was in step after 3.3 / 3.4 / 3.4 s with telemetry and after 16.4 / 16.1 / 16.1 s with random bytes. At 30,000/s its p99 was 5.0 / 5.5 / 5.1 ms, at 262 / 262 / 255 µs per append. These runs did not alternate with the peers.

p99 in ms at each step of the rate search, commit d5ab82b, with the systems alternating:

| Thousand appends/s | 30 | 45 | 60 | 80 | 100 | 130 | 160 | 200 | 250 | 300 |
|---|---|---|---|---|---|---|---|---|---|---|
| pacelog, run 1 | 7.4 | 8.8 | 11.4 | 10.8 | 13.4 | 332 | 385 | | | |
| pacelog, run 2 | 5.1 | 6.8 | 10.4 | 13.8 | 15.9 | 18.0 | 17.2 | 31.5 | unfinished | unfinished |
| pacelog, run 3 | 6.0 | 6.8 | 8.3 | 9.5 | 14.2 | 17.7 | 19.3 | 30.3 | 40.2 | unfinished |
| Kafka, no fsync, run 1 | 21.0 | 27.3 | 36.9 | 49.4 | 66.6 | 762 | | | | |
| Kafka, no fsync, run 2 | 15.5 | 56.6 | 29.1 | 38.9 | 48.1 | 65.5 | unfinished | | | |
| Kafka, no fsync, run 3 | 15.4 | 21.2 | 28.0 | 34.6 | 42.2 | 52.5 | 71.7 | | | |

The first runs of pacelog and Kafka here, and those of both systems in `batch`, all failed at 130,000 to 150,000 records/s, each on a new VM. A limit of the VM, such as the first touch of its memory or disk blocks, would explain that; it was not tested. Kafka with fsync has no later run in `batch`, so pacelog's second run has no fair counterpart.

**A false pass.** The first trial of `hot-group` reported 500,000 appends/s with a p99 of 0. One goroutine generated the whole group's load and fell so far behind that the measured windows were empty. A step whose last window is empty now fails, and a topic with few groups is spread over the generators by producer. The earlier searches above all ended on failed steps, so none ran away like this.

## Second round

The first round's peers had mostly run on other VMs than pacelog, and Kafka had no tuned quota. This round used four VMs of the same kind, one after the other, and alternated every peer with the pacelog of that moment. Each VM's memory and disk were written once beforehand. No search failed at 130,000 to 150,000/s on a new VM after that, which fits the guess above but does not prove it.

### Kafka's replication quota

Rack restart at 30,000/s, no fsync, one run each at 16da7d0. "Smoothed" is `replica.fetch.response.max.bytes=1048576` with `replication.quota.window.num=2`; the two were not tried apart.

| Quota, MiB/s | Smoothed | In step after, s | Worst 5 s p99, ms |
|---|---|---|---|
| 90 | no | 18.2 | 594 |
| 45 | no | 39.3 | 408 |
| 70 | yes | 25.0 | 270 |
| **40** | **yes** | 53.7 | 86 |

The bold row became the setting. Every quota has its worst windows in the second half of the catch-up, probably because partitions that have rejoined the ISR then share their fetchers with those that still lag. Lower quotas were not tried without compression: live traffic takes 15 MB/s of them, so 30 MiB/s would need about 80 s.

With fsync, at 2,000/s, a quota of 5 MiB/s made the worst p99 1.5 to 2.5 s instead of 68 to 399 ms. It was the only quota tried there.

### Kafka's compression

The first round compared pacelog's compressed segments with an uncompressed Kafka, on the guess that batches of one record would not compress enough to matter. That was wrong. With `compression.type=zstd`, Kafka was in step after 9.2 s instead of 16 s in a first run, so the published advantage of 4.6 times was too high. `kafka-zstd` is now the peer for telemetry.

### Dragonboat

Its configuration documents `MaxInMemLogSize` against unbounded memory. With 4 MiB per replica, one run was no better: not in step after 45 s, failed appends from the fifth second on, and 12.9 GB of RSS. It stays unset.

### Kafka with fsync in a rate search

The first searches had a p99 of about 2 s at 1,000/s and of 42 to 47 ms at 2,000/s. The JVM's warm-up at 20,000/s had left a backlog, which failed the first step. The search now waits for that backlog, and the first step has a p99 of 13 to 17 ms. In one group, 1,000/s fails also without any warm-up: there the syncs of one log follow each other.

### The floor program

pacelog's loop began to poll its clients' sockets, so the floor program does so too (c41117b). With the other changes to the loop, its CPU per append fell from 205 to about 150 µs, and its p99 did not change. It has no batching cycles, so it is a lower bound for latency but not for CPU.

### pacelog during the round

Each entry alternated with the peers of that VM. † marks a run during which the vCPUs waited 471 s in 149 s.

| Commit | Alternated with | p99 at 30,000/s, ms | CPU, µs | Highest rate, thousand/s | One group: p99 at 100,000/s, ms | Rack: in step, s |
|---|---|---|---|---|---|---|
| 16da7d0 (0.1.0) | `baseline`, NATS, the idle peers, Kafka in one group | 5.2 / 5.3 † / 5.1 | 261 / 263 † / 261 | 200 / 80 † / 200 | 27 / 63 / 69 | |
| 38cec1b | Kafka with fsync, the rack at 2,000/s | 6.3 | 136 | 200 | 350 | |
| 785ca4f | The rack of `baseline`, Dragonboat and Kafka with a quota | 5.5 | 131 | | 182 | 2.9 / 2.9 / 2.9 |
| 9555230 | The floor program, Dragonboat and Kafka | 5.4 / 4.9 / 5.7 | 172 / 170 / 180 | 250 / 200 / 200 | 108 / 64 / 274 | 3.0 / 2.9 / 2.9 |

The long cycles of 38cec1b halved the CPU but cost latency, which a three-node test had hidden. [append-path.md](append-path.md) has the correction.

The shorter cycle spent 40 µs and restored the p99 of 0.1.0, but did not improve on it. One group at 100,000/s remains worse than in 0.1.0, and nobody has profiled it on 32 cores. The first round's two passes at that rate were not typical either: 0.1.0 passed in one of three runs here.

## Third round

Commit 993988e, with a cheaper [load generator](load-generator.md), so the peers ran again. Dragonboat gained from it too: 80,000 to 100,000/s instead of 60,000/s.

Quotas for Kafka with zstd, one run each. The first three had 30 s of downtime, and the two marked † a contended host.

| Quota, MiB/s | Downtime, s | In step after, s | Worst 5 s p99, ms |
|---|---|---|---|
| 15 † | 30 | 42.4 | 549 |
| 25 † | 30 | 16.5 | 342 |
| 40 | 30 | 11.4 | 110 |
| **20** | 60 | 61.3 | 95 |
| 40 | 60 | 23.5 | 147 |

The bold row is also the first of the three published runs. During the third round with telemetry, the vCPUs waited 126 s in 347 s.

**pacelog's p99 during catch-up seemed to have become worse.** At 9555230 the worst windows were 8.3 / 8.6 / 7.6 ms with telemetry and 10.9 / 11.8 / 12.8 ms with random bytes. Here they were 19.8 / 11.8 / 10.6 and 27.6 / 15.7 / 12.1 ms. The two commits did not alternate. The cause was [one garbage collection in the generator](load-generator.md#one-collection-at-the-racks-restart).

## Fourth round

The rack restart again, with a generator that collects at 8 GiB. The third round's server alternated with the new one, on one VM for each payload.

| Payload | Server | In step, s | Worst 5 s p99, ms | p99.9, ms | p99 in the second of the kill, ms |
|---|---|---|---|---|---|
| Telemetry | 993988e | 3.0 / 2.9 / 2.7 | 7.4 / 6.4 / 7.6 | 11 / 10 / 15 | 43 / 53 / 35 |
| | d42749b | 2.9 / 2.9 / 2.7 | 7.3 / 7.8 / 7.0 | 11 / 13 / 11 | 29 / 35 / 32 |
| | Kafka, zstd | 9.4 / 8.9 / 9.1 | 623 / 688 / 733 | 946 / 1,098 / 1,163 | 9,503 / 10,617 / 9,503 |
| Random | 993988e | 13.0 / 13.1 / 12.9 | 12.4 / 13.6 / 15.7 | 15 / 17 / 26 | 49 / 52 / 58 |
| | d42749b | 13.2 / 13.2 / 13.0 | 13.3 / 11.8 / 12.4 | 19 / 17 / 16 | 22 / 41 / 31 |

The old server has lost its slow second too, so that gain is the generator's and not the product's. The last column is the product's: the new server has
[the deferred pre-vote](elections.md#a-pre-vote-that-arrives-early). The old server's last random run had seconds of 43 ms during the downtime and 30 ms during
the catch-up, without a collection; they are not explained. The vCPUs waited 71 s for the host in Kafka's first run, and at most 7 s in any other.

**Did the collections cost Kafka too?** With its zstd batches the generator reached 8 GiB after 49 to 55 s, so the third round's runs with a quota probably had a
collection every 25 s, and their worst p99 was not far above 50 ms. They did not decide it: with 32 GiB and no collection, Kafka was in step after
59 / 61 / 63 s with a worst p99 of 92 / 93 / 95 ms. The vCPUs waited 63 s in the first of these. The published row keeps the earlier runs, whose p99 is lower.

Between those runs, both servers ran the steady cell:

| Server | p99, ms | CPU per append, µs |
|---|---|---|
| 993988e | 5.4 (contended host) / 4.4 / 4.1 | 191 / 184 / 187 |
| d42749b | 3.8 / 3.6 / 4.0 | 183 / 175 / 172 |

## Fifth round: real JSON streams, and Kafka's best quota

The goal is a rack that is in step 5 times sooner than with Kafka's best replication quota for real JSON, and twice for random bytes unless the roofline forbids it. The best quota is the fastest one whose worst 5 s p99 is within 50 ms.

**Both goals are met for producers that send one record per batch: at least 21 times for JSON, and 5.7 times for random bytes, against the quotas that were tried.** Without any quota, Kafka is 5 to 16 times slower for JSON and 1.1 to 1.3 times for random bytes, at a p99 of 400 to 640 ms.
With batches of 16 records, which Kafka can compress, that factor was 3.5 for `bus`.

### Method

Three nodes of 2 vCPUs, with 2 more for the generator and Kafka's controller; 100 groups, 2,000 producers and 5,000 appends/s; 100 MiB/s and 1 Gbit/s per node. The data was on one ext4 file system on a loop device in memory.
One node was killed, and missed 500 MB of values and 18 s of live load. Those 500 MB were written without limits, evenly to all groups, one record per batch. Every run passed the verification of all records.

```sh
sudo taskset -c 0-7 bench/compare.sh --cells rack --nodes 3 --cores 2 --groups 100 --rate 5000 --warm-up 5s --downtime 12s \
  --backlog-mb 500 --data-dir /mnt --payload random --systems pacelog,kafka-quota --kafka-quota-mib 30
#   JSON: --payload file:bus.json.records.zst --repeat-file --systems pacelog,kafka-zstd-quota
```

`bus`, `car` and `obd` are the [public JSON streams](columnar-blocks.md#data). A group receives a record again only after at least 1.6 MB of others, and a block holds at most 512 KiB.

Entries are seconds until in step / worst 5 s p99 in ms. ‡ marks 61a62d62's runs and the Kafka runs between them, in which all processes shared 6 vCPUs (`--cores 0`). The other runs of pacelog are of a071b829, or of 68409b15 where marked °.
† marks a run during which the VM's 32 vCPUs together waited more than 100 s for the host. Most others had 5 to 60 s.

### Kafka's settings

| Payload | Compression | No quota | 45 MiB/s | 40 | 30 | 20 |
|---|---|---|---|---|---|---|
| Random | None | 15.0/635 (1 GB) | | 26.5/68 | **36.3/49** | 59.3/47 |
| `bus` | None | | 24.1/161 †‡ | | | |
| | zstd | 8.1/455 | | | **27.8/136** † | |
| `car` | zstd | 9.8/573 (1 GB) | | | | **27.6/70** |
| `obd` | None | 9.7/406 | 24.3/111 †‡ | | 33.9/27 | |
| | zstd | | | | **22.8/117** | |

The bold settings were repeated. For JSON none of them holds 50 ms; the only setting that did, `obd` without compression at 30 MiB/s, is slower. So among these settings the ratios below are lower bounds. The search had one run per setting, and a quieter host or
more cores per broker might hold 50 ms at a higher quota. No quota can be faster than the first column.

### Alternating runs

| Payload | Kafka | pacelog | Ratio of the times | Received MB, Kafka and pacelog |
|---|---|---|---|---|
| `bus` | 27.8/136 †, 28.0/70 | 1.2/10 °, 1.1/5, 1.1/11 ‡ | 23 to 25 | 601 and 63 |
| `car` | 27.6/70, 28.9/60, 28.5/69 | 1.3/14, 1.2/6, 1.3/11 ‡ | 21 to 24 | 463 and 75 |
| `obd` | 22.8/117, 22.9/115 | 0.8/39 †, 0.6/6, 0.7/10 †‡ | 28 to 38 | 499 and 15 |
| Random | 36.3/49, 36.8/60, 36.7/54 | 6.4/10, 6.4/8, 6.4/8 ‡ | 5.7 | 853 and 607 |

There was no time for Kafka's third runs of `bus` and `obd`. pacelog's other runs: `obd` 0.6/5 °; with 1 GB, `car` 1.9/11, and random bytes 11.7/10 ° and 13.3/7 °. The poll's resolution is 0.1 s.

- **Starts.** The times include the start of the process. Kafka received its first 2 MiB after 2.8 to 4.3 s (5.2 on shared vCPUs), which covers the JVM, the registration and log recovery. pacelog took 0.3 to 0.6 s.
  Without both starts, Kafka with no quota is 6.6 times slower for `bus`, 4.3 times for `car` and about 20 times for `obd`, and as fast for random bytes.
- **The roofline for random bytes** is 590 MB over the 100 MB/s that live records leave of the disk, 5.9 s, and 10.9 s for 1 GB. pacelog takes 1.1 to 1.2 times that. Kafka's writeback is not limited, so only its link bounds it.
  Being twice as fast as Kafka without a quota would take 7.5 s for 1 GB, which the roofline forbids.
- **Kafka's latency before the kill** was 106 to 664 ms, because 5 s do not warm up a JVM. In the 5 s before the restart, after the backlog had been written, its p99 was 13 to 36 ms.
- **Larger batches shrink the advantage.** With `--backlog-mb 4000 --backlog-batch 16`, `bus` took Kafka with zstd and no quota 16.6/295 ‡ for 1,280 MB, and pacelog 4.8/12 ‡ for 443 MB. That is one run each, and no quota was tried.

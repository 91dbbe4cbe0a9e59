# Comparison with Kafka, NATS, Dragonboat and the floor program

The method and its inequalities are in [bench/README.md](../bench/README.md). Except in the last section, all runs used an otherwise idle VM with 32 AMD EPYC vCPUs and one virtual ext4 disk: 6 nodes pinned to 4 cores each, 200 groups, 4,000 producer connections, telemetry records, and `--verify=false`. Entries list every run in order.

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

[docs/performance.md](../docs/performance.md) has the runs of commits d5ab82b and be771c5, and lists what was not measured. Kafka's replication quota was never tuned, so the default of 70 MiB/s is a guess.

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

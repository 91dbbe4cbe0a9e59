# Figures of releases 0.3.0 and 0.4.0

These were the manual's figures at `3c06bf10`, and their commands may have changed. [docs/performance.md](../docs/performance.md) has the current ones.

Load is open-loop: latency runs from an append's scheduled time, retries included, and a failed append counts as infinite.
Unless stated, records have 1,000 bytes and Zipf keys, every record is verified, and a p99 is that of the worst 5 s window.
*Telemetry* is generated JSON, which compresses better than most real data. Missed goals are **bold**.

Except for [the cost of the fixes](#cost-of-the-fixes-of-040), the figures are those of release 0.3.0 and its development. Those without a commit are from 166e4bb to 795db22, which differ only in fixes of reads, old retries and topic deletion.
Release 0.2.0 is 3d63ece. The machines are shared VMs, whose speeds differ by up to a factor of two.

The kernel limits each node of the shipped binary to a *profile*: `lab` is 100 MiB/s of disk and 1 Gbit/s, and `slow` is 20 MiB/s and
300 Mbit/s. [Emulated limits](../test/lab/README.md#emulated-and-kernel-limits) add sync time and network delay, and give reads and writes one queue.

```sh
go build -o bin/ ./cmd/pacelog ./test/cmd/pacelog-lab
sudo bin/pacelog-lab run bench/scenarios/DIRECTORY/NAME.yaml --kernel --binary bin/pacelog --payload random --profile slow
```

## Cost of the fixes of 0.4.0

Three alternating runs of 0.3.0 (ec953b9) and 0.4.0 (44e1f96 in the first row, bf34e73 in the second) on one 32-core VM, with rate-limited disk images in memory. The load generator is not part of this repository.
The p99 is that of the worst 5 s window from the restart on.

| Load and fault | Seconds until in step, 0.3.0 | 0.4.0 | p99, ms, 0.3.0 | 0.4.0 | CPU, µs per append, 0.3.0 | 0.4.0 |
|---|---|---|---|---|---|---|
| 6 nodes, 400 groups, 24,000 appends/s, 100 MiB/s disks; a rack of two is down for 45 s | 6.0–10.3 | 5.7–6.2 | **65–74** | 28–31 | 187–197 | 181–196 |
| 3 nodes, 96 groups, 6,400 random appends/s, 28 MiB/s disks; one is down for 35 s | 49–56 | 24, 26, **over 80** | **73–109** | 29, 30, **193** | 275–288 | 250–276 |

In the first row, the VM waited for its host's processors for at most 23 s per run; with waits of over 1,000 s, both builds have a p99 of seconds and do not get in step. In the second row, it waited for 279 s and 710 s in the worst run of each build, and for at most 27 s in the others.
That run of 0.4.0 had a p99 of up to 638 ms before the restart, and was not in step when the load ended.

## Rack restart and catch-up

One of three nodes with 100 groups is killed under load, misses a backlog and restarts. The nodes share one 8-core VM. The *roofline* is the
time that the disk needs for the backlog beside the live traffic. `bench/catch-up.sh` alternates the builds, three runs each.

| Records, profile | Seconds until in step, 0.2.0 | 0.3.0 | Result | Goal | p99, ms |
|---|---|---|---|---|---|
| Telemetry, lab | 18.6–18.7 | 7.7–7.9 | 2.4 times sooner | 2 | 17–32 |
| Bus JSON, slow | 22.6–22.7 | 11.9–12.2 | 1.9 | | 5–6 |
| Car JSON, slow | 24.4–24.8 | 13.4 | 1.8 | | 7–9 |
| OBD JSON, slow | 20.2–20.5 | 5.4–6.1 | 3.7; geometric mean 2.3 | 2 | 5–14 |
| Bus protobuf, slow | 28.5–28.6 | 13.6–14.5 | 2.0 | | 8–25 (two runs) |
| Car protobuf, slow | 22.7 | 17.8–18.0 | 1.3 | | 6–8 |
| OBD protobuf, slow | 6.8–6.9 | 3.0–3.4 | 2.2; geometric mean 1.8 | 1.5 | 6–7 |
| Random, 5,000/s per node | 30.1–30.2 | 27.1–27.6 | 1.04 times the roofline | 1.1 | 10–16 |
| The same, emulated | 38.8–42.2 | 36.0–39.1 | **1.31–1.44** | 1.1 | 37–42 |
| Random, 11,000/s per node | 34.6–35.4 | 29.4–30.2 | 1.08–1.17 | 1.25 | **72–122** |
| Slow, compacting disks | 21.1–21.3 | 19.9–21.8 | 1.13–1.27 | 1.5 | 14–25 |
| The same, emulated | 44.2–51.0 | 30.9–33.2 | 1.47–**1.58** | 1.5 | 45–48 |
| One group, 270,000 entries | 1.0–1.1 | 0.4–0.5 | | | 4–6 |

At 11,000/s, eight cores are nearly saturated, and 0.2.0 had 32–100 ms. On 32 cores the p99 was 12–14 ms (e358e6d).
The real streams are from Helsinki Region Transport (bus), the enviroCar contributors and 52°North (car), and Marc Weber, Karlsruhe
Institute of Technology (OBD).

After a damaged WAL, a node reused 19.2 GB of its segments and fetched 13 MB (`catch-up/repair`, emulated, one run).

## Fleet on separate machines

[bench/fleet](../bench/fleet/README.md) runs 12 servers and 8 load machines, each with 8 cores, on disks of 100 MiB/s. Telemetry has 2,000 groups and 40,000 producers;
random bytes have 400 and 8,000. Each row is one run of 30 to 45 s, not verified, unless stated. A plain TCP echo had a p99 of
14–67 ms, and more at 300,000/s. **No row holds 50 ms in every window, and 12 servers do not carry 300,000/s:** the slowest machines fall behind first, probably in their event loops.
At that rate 0.2.0 started cold, and the others after a warm-up.

| Appends/s | System | p99 of the windows, ms | Failed | CPU, µs per append | Disk bytes | Peer bytes |
|---|---|---|---|---|---|---|
| 180,000 telemetry | 0.2.0 | 94–3,342 | 0 | 138 | 4,300 | 2,760 |
| | 1a560b3 | 110–561 | 0 | **152** | **1,700** | 870 |
| 300,000 telemetry | 0.2.0 | Seconds | 11% | | | |
| | 0.3.0 | Seconds | **18%** | | | |
| | 0.3.0, with `--memory-limit 4GiB` | Seconds | 4% | | | |
| | Kafka without fsync, with client zstd and 5 ms of linger, in 4 GiB | Seconds | 3% | | | |
| 140,000 random | 0.2.0 | 43–87 | 0 | 98 | 8,000 | 2,780 |
| 200,000 random | 0.3.0 | 70–307 | 0 | 89 | 4,140 | 2,750 |

The goals are a third of 0.2.0's bytes, no more CPU, and 1.7 times its random rate.

| Run | Result |
|---|---|
| 180,000 telemetry appends/s; a rack of two servers is down for 5 minutes | In step after 15.8 s, with a p99 of **180–219 ms**. All 67 million records were verified |
| 60,000/s; one, three and all servers lose power | In step 1.8, 2.6 and 2.6 s after the restart. All 4.5 million records were verified |
| 6 servers, 30,000/s; one is down for 60 s | In step after 1.5–1.8 s in three runs, not verified. Kafka with zstd took 8.1–10.6 s, its start included, and 0.2.0 3.1 s in one run. The p99 was 26 ms in the first run; a starved load machine spoiled the others |
| 60 servers, 300,000/s; a rack is down for 40 s (77f80e2, verified) | In step within 5 s for telemetry and 20 s for random bytes, with a p99 of **61–67 ms**. The echo had 25–43 ms |

On one 32-core VM whose host withheld some processor time, in three alternating runs of 15 s from a cold start:

| Scenario, appends/s per node | CPU, µs per append, 0.2.0 | 0.3.0 | p99, ms, 0.2.0 | 0.3.0 |
|---|---|---|---|---|
| `steady`, 5,000 | 199–209 | **206–214** | 14–92 | 18–24 |
| `dense`, 29,000 | 97–117 | **137–146** | 922 to failures | **537–963** |

`pacelog-sim scale` simulates 600 servers with 20,000 groups (b014ce4). A server then sends 19 kB/s when idle and 314 under load, against
16 and 307 at 60 servers. Its CPU time is **1.8–3 times** that at 60.

## Overload

The scenarios are in `bench/scenarios/overload/`, one run each. Three nodes and stock producers (franz-go unless stated) share one 8-core VM;
* marks runs that saturated it. *Goodput* counts acknowledged values while clients have a backlog, and should be 80% of the disk.
*Quiet* is the p99, over the whole run, of clients that send little. It should be 100 ms.

| Scenario, profile | Random: MB/s | Share of the disk | Quiet, ms | Telemetry: MB/s | Quiet, ms |
|---|---|---|---|---|---|
| `trucks`, slow | 17.3 | 83% | **138** | 28 | **185** |
| `trucks`, slow, Java | 17.8 | 85% | 99 | 31 | **155** |
| `trucks`, lab * | 55 | **52%** | **13,173** | 62 | **778** |
| `gateways`, slow, shared connections | 18.7 | 89% | 4,456 | No backlog | 26 |
| `gateways`, lab, shared connections | 76–83 | **73–79%** | 1,696 | 141–179 | 684 |
| `disk`, slow | 18.7 | 89% | **171** | 35 | **189** |
| `disk`, slow, Java | 17.3 | 82% | 90 | 33 | 93 |
| `disk`, lab | 88 | 83% | **369** | 216–271 | **283** |
| `long-burst` | 75 | **71%** | | | |
| `network` | 16.3 | | **295** | 51 | **195** |
| `network`, Java | 17.6 | | **120** | 30 | **159** |
| `cpu` | 17.4 | | 63 | 28 | 64 |
| `sustained`, 10 minutes | | | | 30 | **167** |

- In `trucks` with random bytes, the longest wait was 38 s, against 35 s for an ideal fair queue. The first window after the backlog had a p99 of 30 ms.
- `near-limit` had 45–**71 ms** in its first loaded window, and then 13–**51 ms**. With telemetry in the lab profile it saturated the VM.
- In `rack-in-bursts` the rack counted for quorum after 0.8 and 1.5 s, and was in step after 25 and 5 s.
- `sustained` stayed within 404 MiB, and its consumer fell 195 s behind.
- Equal overload of all nodes should move no leader. It moved **44** in `sustained`, **10** in `long-burst`, **9** in `network` with Java, and none elsewhere.
- A node with a slow disk, processor or link gave up its last group after 1.7, 1.9 and **3.4 s**.

## Failover

`sudo test/failover/run DIRECTORY` measures Java 4.4, librdkafka 2.16, franz-go 1.22 and sarama 1.62 with default settings, beside 15,000 appends/s
on 3 nodes, or 6 for a rack. Cells are the longest wait of three runs in ms, with the p99 in parentheses, for clients with partitions on all nodes.
Two trials at a time share a 32-core VM; rows with * are from 8-core VMs, which one trial nearly saturates.

| Event | Java producer | consumer | librdkafka producer | consumer | franz-go producer | consumer | sarama producer | consumer |
|---|---|---|---|---|---|---|---|---|
| None | 34 (18) | 21 (12) | 32 (18) | 21 (12) | 31 (22) | 21 (12) | 31 (12) | 21 (12) |
| SIGTERM | 24 (19) | 109 (16) | 129 (27) | 107 (15) | 52 (24) | 19 (13) | 121 (16) | 273 (52) |
| SIGTERM, proxy | 35 (25) | 85 (24) | 130 (33) | 85 (23) | 42 (27) | 38 (23) | 121 (28) | 254 (95) |
| Drain | 27 (22) | 125 (17) | 133 (26) | 124 (17) | 38 (28) | 49 (16) | 123 (29) | 248 (103) |
| Rolling restart | 1,005 (966) | 389 (349) | 132 (114) | 388 (349) | 30 (24) | 33 (13) | 123 (107) | 762 (671) |
| 5,000 clients connect | 39 (34) | 32 (28) | 48 (31) | 32 (28) | 50 (36) | 31 (28) | 38 (28) | 31 (28) |
| SIGKILL | 172 | 410 | 187 | 221 | 390 | 458 | 189 | 2,291 |
| SIGKILL, proxy | 172 | 335 | 235 | 148 | 361 | 338 | 276 | 2,320 |
| SIGKILL, proxy between nodes | 435 | 550 | 441 | 396 | 424 | 415 | 500 | 2,356 |
| Power loss * | 30,046 | 1,153 | 1,578 | 1,149 | 50,019 | 25,248 | 60,109 | Unfinished |
| Power loss, proxy | 1,206 | 1,112 | 1,508 | 1,150 | 1,440 | 1,397 | 1,277 | 3,537 |
| SIGSTOP, proxy * | 2,188 | 2,157 | 1,899 | 2,248 | 2,270 | 2,335 | 2,976 | 4,502 |
| A rack's power loss, proxy, TLS * | 1,837 | 1,645 | 2,733 | 1,722 | 3,520 | 2,922 | 3,087 | 5,571 |

No acknowledged record was lost, and no idempotent producer's was duplicated or reordered. Producers without idempotence had both.
The proxy adds 1–4 ms to the p99. The 5,000 clients got their metadata in 4.0–4.1 s, at 82–84% of the link.

The goals are a p99 of 50 ms for planned stops, a wait of 500 ms after SIGKILL, and 3 s after a power loss.
**Rolling restarts miss them, as do sarama's consumer and, behind a proxy between nodes, Java's.** A rack's loss takes producers **3.5 s**. These causes are known:

- librdkafka and sarama wait 100 ms after each leader change, and sarama's consumer 2 s after a lost connection.
  With a single partition, their producers therefore miss 50 ms in any planned stop.
- franz-go refreshes its metadata at most every 5 s. The table has its best case; just after a refresh it waits up to 5 s.
- Without the proxy, a client whose only partitions are on a silent node waits 15 to over 70 s.

## Storage

| Measure | Result | Commit, journal |
|---|---|---|
| Stored size, against 0.2.0 | 2.8 times smaller for telemetry, 1.9–3.3 for real JSON and 1.4–2.8 for protobuf. Real data takes **1.2–2.3 times** the CPU to encode | 3dcf995, [columnar blocks](columnar-blocks.md) |
| Compaction's writes per new byte, and its peak size over the live data, scaled down from 10 GB | At most 2.96 and 2.00. With temporary files the size reached **2.02**, and **2.73** for values of 40 bytes | 08531cd, [compaction schedule](compaction-schedule.md) |
| Replay of 100 groups of telemetry by one consumer | 550–554 MB/s | f028baa, [pacing](pacing-mechanisms.md) |
| Disk bytes per stored byte served to 20 consumers | 1.0–1.5 | 7319745, [partial reads](partial-reads.md) |
| 50 million idle producers on one node | 61 MiB of memory, and 54 bytes of disk each | eb14d55, [producer store](producer-store.md) |

### Deferred flush

Until they are rewritten, deferred batches take 1.1–1.3 times as long to backfill and 2.5 times as long to replay
(fbf2975, [journal](deferred-flush.md)).

## Fault checks

| Check | Commit | Result |
|---|---|---|
| [Simulator](../test/sim/README.md) | 795db22 | Seeds 1 to 100,000 pass, and every planted bug is caught |
| [Audit](../test/audit/README.md) | a089677 | 66 runs with 674 faults and 13.8 million acknowledgements had no violation of P1 to P4. In one flood on slow disks, groups **changed their leader twice within a minute** |

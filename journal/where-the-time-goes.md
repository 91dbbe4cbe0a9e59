# Where the time goes

The main job at full size, measured before choosing what to speed up and again after each large change.

**Method.** [bench/fleet](../bench/fleet/README.md) on 12 servers and 10 load machines, each a virtual machine of 8 cores, with disks that are not throttled. 40,000 producers append telemetry to 2,000 compacted
groups, and one consumer tails each. A rack of four servers gets SIGKILL and returns. `pacelog-fleet account` prints the figures from the kernel's counters and the servers' metrics. Each column is one run.

**The limit** is the time until the process answers, plus the bytes that a server fetched divided by the slower of its link and its disk. On the idle machines, four servers at once received 304 to 591 MB/s,
and their disks wrote 762 to 1,400 MB/s. The limit for an append is an echo from the client, an echo between servers and a sync of 0.1 to 0.3 ms.

**The machines are noisy.** Their traffic passes through tunnels in user space, which take 10 to 20% of a server's cores. A busy loop loses 1 to 17% to the host, but a load that sleeps and wakes loses up to 64%.

## Before tuning: ea1ff983

| | 300,000 appends/s, 80 s away | 150,000 appends/s, 60 s away |
|---|---|---|
| Fetched per server | 436 to 600 MB | 177 to 207 MB |
| **In step after; the limit** | **Not while the load lasted, 40 s.** 58.0 s; 2.8 s | **22.3 s; 2.6 s** |
| The process answers: half of the machines, 90%, the last | 0.7, 0.9, 0.9 s | 0.6, 1.9, 1.9 s |
| Counts for quorum: the same | 20.7, 58.0, 58.0 s | 1.8, 5.0, 5.0 s |
| The same, of the 2,340 replicas | 1.3, 13.4, 58.0 s | 1.3, 2.5, 5.0 s |
| In step: half of the machines, 90%, the last | 43.7, 58.0, 58.0 s | 11.5, 22.3, 22.3 s |
| The returning machines' cores until 90%: server, tunnel, taken by the host, idle | 18-23, 5-11, 3-50, 26-69% | 18-19, 7-9, 10-34, 41-63% |
| Their disks: busy; bytes, of the limit | 25-41%; 5% | 20-36%; 3% |
| Their links, of the limit | 3% | 5% |
| An append before the kill: median, p99 | 99-309 ms, failed | 38-57, 741-3,162 ms |
| Of that at the leader, on the median server | 75, 5,000 ms | 20, 100 ms |
| An echo between servers, on the median server | 18, 80 ms | 9, 47 ms |
| An echo from the best and the worst load machine | 11, 62; 46, 607 ms | 5, 44; 144, 734 ms |
| Failed appends | 6.6% | None |

Two of the 20 generators had not finished reading back in the first run, so its figures cover 85% of the load. No verified record was lost.

**The machines mostly waited.** A receiver kept its window of 3 to 5 MB in flight and got 3 to 15 MB/s, so a request took 0.2 to 1.5 s where an echo took 0.02. The window also fell to 0.1 MB whenever the echo's delay rose,
although the backfill had not caused that. Half of the bytes of the first run moved in the 4 s after the load ended.

**The last machine was the slowest one:** its host took 34 to 64% of its time. It needed 8 s for its last 10 MB, at the smallest window. Replicas do not finish one by one: a node reports none as in step until its last gap is filled,
because all bypass the WAL until then.

**Appends** waited for the event loop, which was 76 to 100% busy in processes that used 3 of 8 cores. On one server 42% of that was the parallel phase, which waits for threads that have lost their core.
Admission then took the host's delay for its own queue, and refused appends on servers that were a quarter idle.

Without a restart, at 300,000 appends/s and on the same machines:

| System | Median, ms | Failed | CPU per append, µs |
|---|---|---|---|
| ea1ff983, 30 s, beside the busy loops described below | 260 | 6.8% | 99 to 109 |
| 3c06bf10, 35 s; four of the 20 generators gave no report | 1,065 | 18% | Not comparable |
| Kafka without fsync, with client zstd and 5 ms of linger, after a warm-up | 643 to 754 | 5.6% | 127 to 163 |

**Wrong guess.** Since the host takes time mostly when a core wakes, a busy loop at idle priority on every core should have hidden it. The stolen share fell to 8%, but the echo's p99 doubled,
probably because the loops use up the quota that the machine's devices share.

## After the first changes: 5a241434

That build judges a backfill's delay against the delay before it, learns jitter of any size, fetches many small gaps at once, lets finished replicas leave the bypass, and keeps admission open while the host delays a node.
It ran on other machines, the 22 least disturbed of 30, so the two tables differ by more than the code. The limit uses the slowest link of the first set.

| | 300,000 appends/s, 80 s away | 150,000, 60 s away | 200,000 of random bytes, 60 s away |
|---|---|---|---|
| Fetched per server | 472 to 485 MB | 174 to 179 MB | 3.4 to 3.6 GB, beside 58 MB/s of live records |
| **In step after; the limit** | **12.4 s; 2.8 s** | **4.7 s; 1.6 s** | **27.3 s; 15 s** |
| The process answers: half of the machines, 90%, the last | 0.5, 1.2, 1.2 s | 0.6, 1.0, 1.0 s | 0.6, 0.7, 0.7 s |
| Counts for quorum: the same | 1.7, 11.1, 11.1 s | 1.6, 1.9, 1.9 s | 6.0, 16.1, 16.1 s |
| In step: the same | 8.8, 12.4, 12.4 s | 4.0, 4.7, 4.7 s | 25.3, 27.3, 27.3 s |
| In step, of the replicas | 7.2, 11.1, 12.4 s | 3.8, 4.3, 4.7 s | 17.1, 23.3, 27.3 s |
| Cores until 90%: server, tunnel, taken by the host, idle | 23-29, 9-11, 0-25, 38-67% | 22-24, 9-11, 2-21, 46-65% | 18-24, 14-16, 3-31, 33-65% |
| Disks: busy; MB/s | 25-45%; 79-106 | 34-41%; 73-99 | 38-61%; 242-296 |
| An append before the kill: median, p99 | 69-87 ms, failed | 26-30, 80-148 ms | 37-39, 150-166 ms |
| During the catch-up | 110-149 ms, 10 s | 42, 391 ms | 73-83, 259-354 ms |
| An echo between servers before the kill, on the median server | 14, 60 ms | 6, 21 ms | A p99 of 27 to 50 ms |
| Failed appends | 1.2% | None | None |

Every run was verified. In the first, the busiest producer sends 4% of the load and had at most 320 records in flight, which cannot keep up at 100 ms. The later runs of this section allowed it 4,500.

The receivers still waited: the window stayed at its bound of 32 MiB while 50 to 110 MB/s arrived, and nothing moved in the first 2 s. The last machine was again the one whose host took most.

| Other runs | Result |
|---|---|
| 60,000 appends/s | Median 17 ms, p99 44 to 65 ms; the echoes alone had 15 to 27 ms |
| 300,000/s with 4,500 records in flight | Median 52 ms, p99 197 to 414 ms; the echoes had 28 to 72 ms |
| 600,000/s for 25 s, not verified | 599,000/s acknowledged at 71 µs each; median 214 ms, p99 8.9 s. A load machine's echo had a p99 of up to 2.4 s |
| 300,000/s; a rack is cut off for 35 s | The p99 was 1.7 to 2.9 s for 13 s, and then 0.5 to 0.9 s. It rose to 3 to 5.5 s when the rack returned |
| Then all servers lose power within 9 s | In step 4.8 s after the restart. None of 41.9 million acknowledged records was lost, but the p99 stayed above 30 s |

After that restart the servers led 0 to 359 groups each, and the limit of one change a minute kept it so. One server, whose host took 48%, fell to 479 appends/s and kept its 173 groups.

## After the changes for a slow server: 31374aba

That build also [survives retry storms](retry-storms.md) and spreads leaders after a restart. It ran on a third set of machines, the 22 least disturbed of 28. A producer may have 4,500 records in flight.
The load is 300,000 appends/s, groups retain 32 MiB so that compaction runs, and the rack is away for 6 minutes. That is not the longest outage that the disks hold.

| | One verified run |
|---|---|
| Fetched per server | 1.37 to 1.39 GB |
| **In step after; the limit** | **19.3 s; 5.4 s** |
| The process answers: half of the machines, 90%, the last | 0.6, 0.8, 0.8 s |
| Counts for quorum: the same; of the replicas | 1.9, 19.3, 19.3 s; 1.3, 2.1, 19.3 s |
| In step: the same; of the replicas | 18.1, 19.3, 19.3 s; 13.8, 17.2, 19.3 s |
| The returning machines' cores until 90%: server, tunnel, taken by the host, idle | 26-30, 10-11, 7-17, 46-56% |
| Their disks: busy; MB/s | 38-47%; 126-146 |
| The sources' cores, from 5 to 15 s: the same four shares; their loops | 34-48, 4-27, 1-49, 13-31%; 87-100% busy |
| An append before the kill: median, p99 | 32-43, 122-266 ms |
| Of that at the leader, on the median server | 20, 75 ms |
| An echo between servers; from the load machines | A p99 of 27 to 42; 39 to 54 ms |
| While the rack was away | A median of 0.1 to 1.1 s, and **9.5% of the run's appends failed** |

The four machines finished within 1.2 s of each other. The tail is the last tenth of the replicas, 2.1 s. The receivers waited for the sources, and those for their links: two sampled sources each held 6 to 14 MB
that they had read and not sent, behind send windows of 3 to 8 MB, while an echo took 18 to 35 ms.

With a rack away, most commits need both remaining replicas. One remaining server lost 45% of its time to its host, and one load machine 65%, whose echo then had a p99 of 7 s.

| Other runs on these machines, at 300,000/s | Median, ms | p99 of the windows | Failed | CPU per append, µs |
|---|---|---|---|---|
| 31374aba, all servers up, in two runs | 32 to 48 | 92 to 561 ms | None | 105 to 116 |
| 3c06bf10, 30 s, not verified | 71 to 124 | Over 10 s | 4.7% | 113 to 134 |
| Kafka as above, not verified | 338 to 436 | Over 7 s | 3.4%, with a rack away for 60 s | 138 to 166 |

Kafka's rack was in its ISRs 21.2 s after that outage of 60 s, its start included.

| Fault at 300,000/s | 5a241434 | 31374aba |
|---|---|---|
| A rack is cut off for 35 s: p99 in the first 13 s; then | 1.7-2.9 s; 0.5-0.9 s | 1.2 s; 0.3-0.4 s |
| It returns: the worst p99 | 5.5 s | 0.6 s |
| All servers lose power: in step after the restart | 4.8 s | 4.7 s |
| The p99 is as before | Not within 42 s | After 13 s |
| Lost; failed | None; 0.18% | None of 42.0 million; none |

## The release: a rack away for 30 minutes

Each column is one run at 300,000 appends/s of telemetry. The machines were the least disturbed 22 of 28, and 72 of 92, in a test of 20 s; that choice predicted little.

| | 12 servers, 8fb686a2 | 60 servers, 61a62d62 |
|---|---|---|
| The rack; retained per group | 4 servers with 2,340 replicas; 32 MiB | 4 servers with 470 replicas; 128 MiB |
| Fetched per server, after compaction | 1.5 to 1.6 GB | 0.98 GB |
| **In step after; the limit** | **163 s; 7.5 s** | **14.8 s; 3.8 s** |
| Each returning server: seconds, and the share of its time that the host took | 20 s, 4%; 69 s, 59%; 86 s, 61%; 163 s, 66% | 5.1 s, 15%; 6.6 s, 21%; 7.2 s, 29%; 14.8 s, 54% |
| Counts for quorum: half of the replicas, the last | 31.5, 163 s | 1.1, 1.2 s |
| The fastest returning server's cores: server, tunnel, taken by the host, idle | 30, 13, 4, 53% | 20, 21, 15, 44% |
| Its disk: busy, MB/s | 37%, 145 | 48%, 224 |
| While the rack was away: the median window's p50 and p99 | 84 ms, 3.3 s | 26, 338 ms |
| Of that at the leader, p99; the echoes' p99 from the clients and between servers | 250 ms; 522, 56 ms | 50 ms; 477, 52 ms |
| During the catch-up: p99 of the windows; at the leader | 218 ms to failures; 0.25 to 5 s | 120 to 202 ms; 30 to 40 ms |
| Windows within 50 ms | None of 408 | None of 398 |
| Failed appends | 1.4% | 0.03% |
| Delivery to the tailing consumers, p99 | 256 s | 2.0 s |
| Verified | 603 million records | 546 million |

The limit is that of the first table: the start, and the bytes at 304 MB/s. **The order in which the servers finished is the order of their stolen time,** in both runs.

On 60 servers, one of the 12 load machines lost 57% of its time and was stopped before it had finished reading back, so the figures cover 91.5% of the load. Its echoes are included, and its appends are not, which flatters the latency.
The best load machine had a p99 of 122 ms over the whole run. Leaders left the starved servers 5,750 times, and the balancer made 7,000 changes, together one per group every five minutes.

The run on 12 servers found that [lagging consumers stayed behind](lagging-consumers.md). Its failures fell from 9.5% to 1.4%, but on other machines, so that does not show what the change for slow followers gains.

### Twelve servers on the release's code

a0bec4e1 ran on 22 of the 72 machines, in this order, with 32 MiB retained. The hosts were more disturbed than in any earlier table: in each run they took 28 to 49% of the worst server's time.

| A rack away for 60 s | In step, s | Before the kill: p50; p99 of the windows | Failed in the run | CPU per append, µs |
|---|---|---|---|---|
| a0bec4e1 | 11.7 | 65 to 74 ms; 0.3 to 1.9 s | 0.9% | 113 to 115 |
| 3c06bf10, not verified | Not in 100 s | 0.3 s and more; failures | 80% | 114 to 201 |
| Kafka, as above | 35.6 | 561 to 840 ms; failures | 2.4% | 133 to 150 |
| a0bec4e1 again | 4.6, 6.6 and 15.3; **the fourth server crashed** | 75 to 80 ms; 0.6 to 1.5 s | 0.1% | 112 to 118 |

[That crash](bugs/bug-early-flush-indexes-past-its-replicas.md) is fixed in 17ad7829. The consumers' p99 was still 72 and 11 s, against Kafka's 11 s, so the change for lagging consumers is not enough on starved hosts.

**The run with a silent rack and a power loss says nothing about latency.** Five servers lost 35 to 59% of their time, and a fifth of the appends failed before any fault; 18% failed in all.
After all servers had lost power within 11 s, they were in step in 23 s, and none of 37 million acknowledged records was lost.
A run at 600,000 appends/s did not start, because a port of the preceding Kafka run was still in use.

### Twelve servers on the last commit

9473b931 has the product code of 17ad7829. It ran on the 22 least disturbed of 28 new machines, once per row, with every record verified. No server crashed.

| Run | The worst server's steal at the start | Result |
|---|---|---|
| A rack is away for 60 s | 22% | **In step after 10.7 s; the limit is 2.0 s** for 326 MB. The servers took 5.7, 6.1, 6.6 and 10.8 s, with 0, 1, 5 and 26% of steal. The median window had a p50 of 56 ms and a p99 of 413 ms, and the catch-up's windows 243 to 1,548 ms. 4 of 42 million appends failed. The consumers' p99 was 3.1 s |
| A rack is cut off for 35 s | 62% | The median rose from 43-63 to 108-149 ms. The p99 was 2.9 s or more before the fault and 7 s or more during it, so the run cannot show a recovery within 15 s |
| Then all servers lose power within 9 s | | In step 24.8 s after the restart. None of 44 million acknowledged records was lost; 2.3% of the run's appends failed |
| 600,000 appends/s for 30 s | 28% | 585,000/s were acknowledged at 69 to 74 µs each, with a median of 206 ms. 2.5% failed |

In the second run, one starved server was enough for a p99 of seconds while all were up. 31374aba had done better in that scenario, on other machines; the two builds were not run side by side, so a regression is not excluded.

### What stood in the way of that release

- **50 ms cannot be shown on these machines at this load.** An append needs an echo from its client and one between servers. In the best window of any run at 300,000/s, those had a p99 of 31 and 18 ms, and appends 92 ms.
  The tunnel's one thread was 80% busy on a server.
- **The loop is 68 to 100% busy** while its process uses 3 to 4 of 8 cores. Most of that is serial work, or time in which the host has taken the loop's core. With a rack away, the remaining servers have no reserve.
- **A catch-up takes 1.8 to 7 times its limit, and 22 times when three of four returning servers were starved.** That limit is an idle link's. What the tunnels carry beside the load was not measured, so it is unknown how much of the rest is the send window's.
- **A server with a third of its cores fails appends while a rack is away,** because its groups have no other majority. Kafka fails appends on the same hosts, and 3c06bf10 collapses. Only machines with dedicated cores and a real network can show what remains.

## Beside a measured link

9ad87a77 has [the changes for the fleet's catch-up](fleet-catch-up-waits.md). It ran in turn with 68409b15, in the order of the runs' numbers, on the 22 least disturbed of 26 machines. The load is 300,000 appends/s for 100 s with `max-merge=900`,
and a rack is away from 15 to 75 s. Each of its servers fetched 344 to 361 MB. All 30 million acknowledged records of each run were verified. The hosts became more disturbed after the first pair.

**The limit** is now the start, 0.8 s, plus those bytes at what the slowest link carried beside the load. The four returning machines received 214 to 303 MB/s of plain TCP before the series, and 148 to 210 after it.
That gives **2.5 s**, and 3.2 s by the later measurement. Those transfers themselves raised the median append from 29 to 43 ms and from 56 to 81.

| | 9ad87a77: runs 1, 3, 5 | 68409b15: runs 2, 4, 6 |
|---|---|---|
| **In step after, s** | **6.7; 6.1; 5.5** | **7.4; 8.8; 7.7** |
| Times the limit of 2.5 s | 2.7; 2.4; 2.2 | 3.0; 3.5; 3.1 |
| The process answers: half of the machines, the last, which is also 90% | 0.6, 0.9; 0.7, 0.8; 0.6, 0.8 | 0.6, 0.8; 0.5, 0.8; 0.6, 0.8 |
| Counts for quorum, of the 2,338 replicas: half, 90%, the last | 1.3, 1.5, one not in the last sample; 1.3, 1.5, 2.1; 1.3, 1.9, 2.1 | 1.3, 1.4, 5.8; 1.2, 1.5, 2.1; 1.3, 1.9, 2.1 |
| In step: half of the machines, the last | 6.4, 6.8; 4.7, 6.0; 5.3, 5.6 | 6.7, 7.5; 8.4, 8.9; 6.9, 7.8 |
| In step, of the replicas: half, 90%, the last | 3.7, 5.2, 6.8; 3.7, 5.2, 6.0; 4.0, 5.3, 5.6 | 4.5, 6.7, 7.5; 5.4, 8.2, 8.9; 5.0, 7.3, 7.8 |
| The returning machines' cores until 90%: server, tunnel, taken by the host, idle | 25-34, 13-15, 0-4, 47-62% | 22-32, 11-15, 0-11, 45-67% |
| Their disks: busy; MB/s | 44-54%; 101-148 | 38-69%; 86-118 |
| The sources' cores in the first 5 s: the same four shares; their loops | 36-47, 23-34, 0-17, 20-40%; 78-100% busy | 34-43, 14-35, 0-28, 21-35%; 81-100% busy |
| An append before the kill: median, p99 in ms | 33, 90; 43, 148; 54, 321 | 46, 371; 62, 3,297; 59, 216 |
| The echoes' p99 then: from the clients, between servers | 22, 17; 29, 27; 44, 37 | 76, 67; 87, 86; 43, 33 |
| While the rack is away, in the median window | 70, 770; 206, 5,571; 180, 6,783 | 61, 227; 229, 10,813; 159, 1,425 |
| The echoes' p99 then | 381, 82; 657, 203; 362, 124 | 56, 56; 452, 166; 539, 115 |
| In the first 5 s of the catch-up | 114, 2,638; 195, 4,850; 202, 8,847 | 84, 440; 251, 8,847; 176, 1,597 |
| The echoes' p99 then | 682, 88; 295, 112; 283, 214 | 116, 116; 391, 257; 1,044, 124 |
| Failed appends | None; 47,563; none | None; 280,498; none |
| The worst source's steal while the rack was away | Below 5; 14; 17% | Below 5; 28; 13% |
| Delivery to the tailing consumers, p99 in s | 10; 26; 28 | 5.6; 69; 48 |
| CPU per append before the kill, µs | 102; 103; 106 | 98; 96; 100 |

**The catch-up is a quarter shorter, and misses twice the limit.** The p99 with a rack away was worse than 68409b15's in two pairs of three. In the first, the clients' echo was seven times worse too.
In the third it was not, but the excess came from one load machine, which has the busiest producer: its p99 was 8.4 s, and the others' 0.9 to 1.9. With 68409b15 it had 1.0 s, at the same steal of 20%. That producer falls behind from about 185 ms, and the medians were 180 and 159 ms.
**A regression for such a producer is not excluded,** and the CPU per append is 4 to 7% higher in each pair. Neither was traced to a commit.
A seventh run, with the logging build, never formed its cluster because its files arrived late.

The receivers mostly waited. Where their time went, over the 12 restarts of 9ad87a77:

| Part | Seconds | In the limit |
|---|---|---|
| Until the process answers | 0.5 to 0.9 | 0.8 |
| Then, until 5% of the bytes have arrived: checkpoints, offers, and the windows' growth | 0.8 to 1.4 | 0.1 |
| From 5 to 95%, at 86 to 124 MB/s | 2.6 to 3.7 | 1.5 |
| From 95% until in step | 0.2 to 2.2 | 0.1 |

The last machines were last because of one or two replicas. In the first run, three had all others in step after 4.8 to 5.5 s, and fetched their last 2 to 4 MB at about 3 MB/s. Which group and source those were was not traced.

## What stands in the way

- **The sources have no reserve.** Their loops are 78 to 100% busy, and their tunnels take a quarter to a third of their cores. With [larger windows](fleet-catch-up-waits.md#what-failed), a trace showed 110 MB/s per receiver while the sources' round trips rose by 30 to 140 ms.
  One source's rose by 130 ms while it sent 2 MB/s. The limit's transfer ignores that delay, and the pacer may not.
- **A slow source holds the receiver's window.** In that trace, two of eight sources each had about 30 requests waiting for 0.3 to 0.7 s, a third of the receivers' 32 MiB. A receiver learns a source's speed only from its answers.
- **The first second** is several round trips through busy loops, and a window that grows by a quarter per tick. A larger start raised the model's p99.
- **A receiver that loses time to its host is slow throughout.** In runs of an intermediate build, one with 13 to 28% steal took 6.8 to 8.9 s, and one with 60% was not in step after 25 s. Their links carried 217 and 118 MB/s.
- **50 ms cannot be shown on these machines at this load.** No window of the six runs held it. An append needs an echo from its client and one between servers, and with a rack away each of those alone had a p99 above 50 ms.
- **Appends fail while a rack is away** if a source loses a fifth of its time, or if the latency exceeds what [the busiest producer's five batches](fleet-catch-up-waits.md#why-appends-fail-while-a-rack-is-away) cover. Only machines with dedicated cores and a real network can show what remains.

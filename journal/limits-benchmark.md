# The limits benchmark

Loads inside the documented limits had stopped whole clusters, and each was found by a script of its own. `test/cmd/pacelog-limits` looks for the rest of that kind.

## Method

Each row is a new cluster of three processes on loopback. A bystander appends 200 records a second to another topic, in an open loop. A failed or unfinished append has infinite latency.

| Column | Phase |
|---|---|
| Reached, Build | The workload builds up its amount for at most 40 s. An error that lasts for 3 attempts and 3 s is a refusal, and ends this phase. The last column has its text, and the delay of one attempt |
| p99 | The bystander's, during the build and 2 s of the workload's steady load |
| Restart | One node gets SIGKILL, and starts a second later. The time runs from that start until the cluster is healthy. The load continues for 2 s more |
| Load | Requests of the steady load. Its client does not retry, so the restart fails some |
| Recovery | From the end of the load until the cluster is healthy and a second begins in which the bystander's p99 is below 100 ms |
| Peak RSS | The highest `VmHWM` of the four processes |
| Host's load | The load average of its 32 CPUs when the limit's rows began |

## Results

Single runs. The three nodes and the generator shared 8 CPUs with the host's other work, so latencies compare only at a similar load. Data was on tmpfs, except for the offsets and `batch-bytes`.
No node crashed, none exceeded its memory limit, and every cluster recovered within 6 s of the end of its load.

| At 512 MiB and the limit, with a host's load of 28 to 48 | p99, ms | Restart, s | p99 in the restart, ms |
|---|---|---|---|
| `partitions`, 6c2fbbce | 34 | 9.1 | 432 |
| `partitions`, 3d771c16 | 28 | 6.1 | 164 |
| `transaction-partitions`, 6c2fbbce | 329 | 11.2 | 684 |
| `transaction-partitions`, 3d771c16 | 56 | 6.6 | 243 |

Between those commits, [long visits are suspended](bugs/bug-visit-of-many-replicas-blocks-loop.md), [joins have a window](bugs/bug-joins-of-wide-transaction-are-unbounded.md),
[the replicas' memory counts](bugs/bug-replicas-outside-memory-budgets.md), and [merges have a queue](bugs/bug-replicas-wait-actively-for-producer-merges.md).

`active-producers` at 130% exceeds the 2,000 producers in 140 partitions whose [evictions had raised the p99 to 2.6 s](memory-limit.md#what-degraded-four-leaders-at-512-mib). It kept about its 20,000 appends/s, and the bystander a p99 of 28 ms.
Their own latency, and a real disk, were not measured.

### What is left

- The bystander's p99 is 80 to 250 ms while a node with 16,000 to 25,000 replicas restarts. That node starts with all of them active: `TestRestartedServerActivatesABoundedNumberOfItsReplicas`.
- It is also 200 to 250 ms while 5,000 members join at once, or 17,500 connections return. The generator's share of that was not separated, and it has no test.
- Each creation of a topic still copies the catalog's maps, so 25,000 took 26 s: `TestCreationCopiesNothingOfAnotherTopic`.
- A member past the limit gets `COORDINATOR_LOAD_IN_PROGRESS` [until the others have shown that they are alive](bugs/bug-liveness-check-reused-after-crash.md). These rows open a new connection for each attempt, so they never see the final refusal.
- `producers` move to disk and are not refused. The limit of `http-tails` grows with the memory, so 110% is below it at 4 GiB. The limit of `transactional-ids` came at 315,000 to over 319,000.

### 3d771c16

| Limit | Memory | Step | Host's load | Reached | Build, s | Peak RSS, MiB | p99, ms | Restart, s | p99 in the restart, ms | Load: done, failed | Recovery, s | Refusal and faults |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| partitions | 512MiB | 100% | 48 | 24997 of 24997 | 8.3 | 378 | 28 | 6.1 | 164 | 5399, 1 | 0.2 |  |
| partitions | 512MiB | 110% | 48 | 24500 of 27497 | 11.0 | 387 | 22 | 6.5 | 103 | 5749, 1 | 0.2 | refused in 2 ms: the limit of replicas per node |
| partitions | 4GiB | 100% | 27 | 24997 of 24997 | 8.4 | 722 | 21 | 6.3 | 80 | 5648, 1 | 0.2 |  |
| topics | 512MiB | 100% | 32 | 24997 of 24997 | 26.1 | 414 | 30 | 6.2 | 249 | 21, 1 | 0.4 |  |
| topics | 512MiB | 110% | 32 | 24997 of 27497 | 32.0 | 410 | 30 | 6.7 | 158 | 22, 1 | 0.3 | refused in 11 ms: the limit of replicas per node |
| producers | 512MiB | 100% | 39 | 441000 of 441000 | 11.2 | 382 | 30 | 1.0 | 18 | 11512, 318 | 0.0 |  |
| producers | 512MiB | 110% | 39 | 485100 of 485100 | 11.7 | 381 | 25 | 0.8 | 10 | 11120, 311 | 0.0 |  |
| active-producers | 512MiB | 100% | 40 | 220000 of 220000 | 4.7 | 400 | 14 | 1.3 | 33 | 12450, 101 | 0.0 |  |
| active-producers | 512MiB | 110% | 40 | 242000 of 242000 | 5.0 | 384 | 14 | 3.1 | 49 | 15974, 101 | 0.0 |  |
| active-producers | 512MiB | 130% | 30 | 286000 of 286000 | 5.7 | 386 | 28 | 1.5 | 30 | 36478, 100 | 0.0 |  |
| transactional-ids | 512MiB | 100% | 28 | 290000 of 290000 | 6.5 | 350 | 8 | 0.3 | 10 | 985, 78 | 0.0 |  |
| transactional-ids | 512MiB | 110% | 28 | 319000 of 319000 | 7.8 | 344 | 10 | 0.3 | 17 | 986, 72 | 0.0 |  |
| transactional-ids | 512MiB | 150% | 29 | 315000 of 435000 | 10.2 | 366 | 8 | 0.3 | 7 | 986, 75 | 0.0 | refused in 7 ms: COORDINATOR_NOT_AVAILABLE |
| transaction-partitions | 512MiB | 100% | 47 | 16384 of 16384 | 1.2 | 388 | 56 | 6.6 | 243 | 2, 0 | 0.2 |  |
| transaction-partitions | 512MiB | 110% | 47 | 0 of 18022 | 3.0 | 381 | 6 | 4.3 | 64 | 0, 2 | 0.1 | refused in 6 ms: POLICY_VIOLATION |
| transaction-partitions | 4GiB | 100% | 28 | 16384 of 16384 | 1.2 | 802 | 61 | 9.0 | 136 | 3, 0 | 0.2 |  |
| open-transactions | 512MiB | 100% | 22 | 4096 of 4096 | 1.9 | 125 | 2 | 0.3 | 3 | 5124, 22 | 1.8 |  |
| open-transactions | 512MiB | 110% | 22 | 4096 of 4505 | 5.0 | 124 | 2 | 7.1 | 2 | 6117, 796 | 2.2 | refused in 6 ms: NOT_ENOUGH_REPLICAS |
| classic-members | 512MiB | 100% | 23 | 5000 of 5000 | 1.9 | 168 | 206 | 0.5 | 107 | 10000, 1262 | 0.0 |  |
| classic-members | 512MiB | 110% | 23 | 5000 of 5500 | 3.3 | 185 | 29 | 0.5 | 66 | 13298, 6155 | 0.0 | refused in 54 ms: COORDINATOR_LOAD_IN_PROGRESS |
| consumer-members | 512MiB | 100% | 26 | 5000 of 5000 | 0.7 | 222 | 248 | 0.5 | 140 | 33400, 1004 | 0.0 |  |
| consumer-members | 512MiB | 110% | 26 | 5000 of 5500 | 3.2 | 229 | 46 | 0.5 | 90 | 42931, 8586 | 0.0 | refused in 1 ms: COORDINATOR_LOAD_IN_PROGRESS |
| offsets | 512MiB | 100% | 34 | 2560000 of 2560000 | 9.9 | 408 | 5 | 2.4 | 10 | 700, 12 | 1.2 |  |
| offsets | 512MiB | 110% | 34 | 2578000 of 2816000 | 15.4 | 408 | 6 | 2.9 | 13 | 752, 14 | 1.5 | refused in 5 ms: INVALID_COMMIT_OFFSET_SIZE |
| offset-mebibytes | 512MiB | 100% | 31 | 948 of 1024 | 8.3 | 401 | 7 | 0.6 | 18 | 546, 16 | 0.1 | refused in 5 ms: INVALID_COMMIT_OFFSET_SIZE |
| offset-mebibytes | 512MiB | 110% | 31 | 948 of 1126 | 8.4 | 401 | 6 | 0.6 | 6 | 546, 17 | 0.2 | refused in 3 ms: INVALID_COMMIT_OFFSET_SIZE |
| kafka-connections | 512MiB | 100% | 21 | 17500 of 17500 | 4.3 | 135 | 43 | 0.5 | 206 | 35013, 15 | 0.0 | refused in 3 ms: connection reset by peer |
| kafka-connections | 512MiB | 110% | 21 | 17756 of 19250 | 7.4 | 161 | 19 | 0.6 | 197 | 52498, 5915 | 0.0 | refused in 1 ms: connection reset by peer |
| http-connections | 512MiB | 100% | 21 | 10000 of 10000 | 0.8 | 319 | 30 | 0.5 | 95 | 18895, 0 | 0.0 |  |
| http-connections | 512MiB | 110% | 21 | 10257 of 11000 | 5.7 | 408 | 6 | 0.5 | 141 | 28979, 4094 | 0.0 | refused in 1 ms: 503 connection_limit |
| http-tails | 512MiB | 100% | 32 | 4096 of 4096 | 0.4 | 300 | 42 | 0.5 | 12 | 8220, 8944 | 0.0 |  |
| http-tails | 512MiB | 110% | 32 | 4353 of 4505 | 6.3 | 335 | 14 | 0.3 | 45 | 8220, 14742 | 0.0 | refused in 1 ms: 429 overloaded |
| keys | 512MiB | 100% | 33 | 800000 of 800000 | 1.2 | 258 | 3 | 0.5 | 2 | 1100, 0 | 0.0 |  |
| keys | 512MiB | 110% | 33 | 880000 of 880000 | 4.4 | 294 | 3 | 0.5 | 3 | 1018, 83 | 0.0 | refused in 1 ms: the key index is full |
| headers | 512MiB | 100% | 32 | 65536 of 65536 | 0.0 | 238 | 4 | 0.5 | 4 | 44, 1 | 0.0 |  |
| headers | 512MiB | 110% | 32 | 0 of 72089 | 3.1 | 79 | 3 | 0.5 | 2 | 0, 44 | 0.0 | refused in 21 ms: INVALID_RECORD |
| batch-bytes | 512MiB | 100% | 19 | 4194304 of 4194304 | 0.0 | 341 | 23 | 0.8 | 16 | 46, 1 | 0.0 |  |
| batch-bytes | 512MiB | 110% | 19 | 0 of 4613734 | 3.0 | 108 | 3 | 0.5 | 3 | 0, 45 | 0.0 | refused in 4 ms: MESSAGE_TOO_LARGE |
| decompressed-bytes | 512MiB | 100% | 31 | 33554432 of 33554432 | 0.0 | 74 | 2 | 0.3 | 2 | 41, 2 | 0.0 |  |
| decompressed-bytes | 512MiB | 110% | 31 | 0 of 36909875 | 3.1 | 80 | 2 | 0.5 | 2 | 0, 45 | 0.0 | refused in 7 ms: MESSAGE_TOO_LARGE |

### 6c2fbbce

Two clusters ran at a time, one per memory limit, beside a full CI and other work on the same CPUs.

| Limit | Memory | Step | Host's load | Reached | Build, s | Peak RSS, MiB | p99, ms | Restart, s | p99 in the restart, ms | Load: done, failed | Recovery, s | Refusal and faults |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| partitions | 512MiB | 10% | 126 | 2497 of 2497 | 0.9 | 119 | 38 | 1.2 | 66 | 3108, 4 | 0.0 |  |
| partitions | 512MiB | 100% | 126 | 24997 of 24997 | 11.3 | 390 | 72 | 16.2 | 631 | 8724, 3 | 0.4 |  |
| partitions | 512MiB | 110% | 126 | 24500 of 27497 | 22.7 | 391 | 355 | 21.4 | 1080 | 7645, 5 | 4.2 | refused in 32 ms: the limit of replicas per node |
| partitions | 4GiB | 10% | 69 | 2497 of 2497 | 0.8 | 118 | 15 | 0.9 | 30 | 2928, 4 | 0.0 |  |
| partitions | 4GiB | 100% | 69 | 24997 of 24997 | 8.7 | 705 | 38 | 8.1 | 191 | 6420, 1 | 0.2 |  |
| partitions | 4GiB | 110% | 69 | 24500 of 27497 | 11.3 | 665 | 23 | 7.2 | 115 | 6049, 2 | 0.2 | refused in 3 ms: the limit of replicas per node |
| topics | 512MiB | 10% | 183 | 2497 of 2497 | 3.1 | 201 | 33 | 1.2 | 120 | 12, 1 | 0.0 |  |
| topics | 512MiB | 100% | 183 | 14596 of 24997 | 40.0 | 398 | 161 | 7.3 | 1263 | 20, 0 | 0.3 |  |
| topics | 512MiB | 110% | 183 | 17024 of 27497 | 40.0 | 393 | 189 | 11.8 | 448 | 27, 0 | 0.5 |  |
| topics | 4GiB | 10% | 96 | 2497 of 2497 | 3.7 | 188 | 43 | 0.7 | 46 | 11, 1 | 0.0 |  |
| topics | 4GiB | 100% | 96 | 17972 of 24997 | 40.0 | 926 | 147 | 10.8 | 320 | 30, 0 | 0.5 |  |
| topics | 4GiB | 110% | 96 | 15994 of 27497 | 40.0 | 826 | 126 | 5.2 | 754 | 19, 0 | 0.2 |  |
| producers | 512MiB | 10% | 270 | 44100 of 44100 | 5.4 | 140 | 135 | 0.5 | 36 | 10641, 285 | 0.0 |  |
| producers | 512MiB | 100% | 270 | 285914 of 441000 | 40.0 | 344 | 154 | 2.8 | 262 | 11483, 335 | 0.0 |  |
| producers | 512MiB | 110% | 270 | 256817 of 485100 | 40.0 | 335 | 342 | 1.5 | 305 | 11470, 334 | 0.0 |  |
| producers | 4GiB | 10% | 96 | 44100 of 44100 | 2.6 | 147 | 37 | 0.5 | 13 | 10643, 259 | 0.0 |  |
| producers | 4GiB | 100% | 96 | 441000 of 441000 | 19.6 | 552 | 35 | 1.4 | 83 | 11778, 328 | 0.0 |  |
| producers | 4GiB | 110% | 96 | 413261 of 485100 | 40.0 | 495 | 82 | 1.4 | 75 | 11824, 324 | 0.0 |  |
| active-producers | 512MiB | 10% | 325 | 22000 of 22000 | 1.3 | 164 | 79 | 0.7 | 90 | 9939, 100 | 0.0 |  |
| active-producers | 512MiB | 100% | 325 | 220000 of 220000 | 25.3 | 359 | 87 | 4.1 | 594 | 10961, 100 | 0.0 |  |
| active-producers | 512MiB | 110% | 325 | 242000 of 242000 | 24.3 | 380 | 99 | 1.6 | 119 | 8529, 100 | 0.1 |  |
| active-producers | 4GiB | 10% | 105 | 22000 of 22000 | 0.7 | 174 | 22 | 0.6 | 30 | 10954, 68 | 0.0 |  |
| active-producers | 4GiB | 100% | 105 | 220000 of 220000 | 6.8 | 405 | 24 | 1.5 | 137 | 12150, 101 | 0.0 |  |
| active-producers | 4GiB | 110% | 105 | 242000 of 242000 | 8.2 | 410 | 27 | 1.1 | 64 | 11849, 101 | 0.0 |  |
| transactional-ids | 512MiB | 10% | 313 | 29000 of 29000 | 2.8 | 106 | 41 | 0.5 | 11 | 1024, 77 | 0.0 |  |
| transactional-ids | 512MiB | 100% | 313 | 290000 of 290000 | 34.9 | 293 | 75 | 0.5 | 148 | 1019, 84 | 0.0 |  |
| transactional-ids | 512MiB | 110% | 313 | 319000 of 319000 | 27.4 | 303 | 57 | 0.5 | 598 | 829, 34 | 0.0 |  |
| transactional-ids | 4GiB | 10% | 125 | 232000 of 232000 | 11.9 | 286 | 30 | 0.5 | 14 | 1026, 69 | 0.0 |  |
| transactional-ids | 4GiB | 100% | 125 | 760200 of 2320000 | 40.0 | 551 | 34 | 0.5 | 73 | 1004, 68 | 0.0 |  |
| transactional-ids | 4GiB | 110% | 125 | 1119800 of 2552000 | 40.0 | 833 | 26 | 0.5 | 135 | 962, 46 | 0.0 |  |
| transaction-partitions | 512MiB | 10% | 233 | 1638 of 1638 | 0.3 | 106 | 171 | 0.9 | 101 | 2, 0 | 0.0 |  |
| transaction-partitions | 512MiB | 100% | 233 | 16384 of 16384 | 6.1 | 392 | 2831 | over 30 | 2758 | 2, 3 | 3.9 | load: CONCURRENT_TRANSACTIONS; **restart**: no report within 800ms: 1 node (2) |
| transaction-partitions | 512MiB | 110% | 233 | 0 of 18022 | 3.0 | 382 | 18 | 6.4 | 504 | 0, 3 | 0.3 | refused in 8 ms: POLICY_VIOLATION |
| transaction-partitions | 4GiB | 10% | 193 | 1638 of 1638 | 0.2 | 103 | 57 | 0.6 | 51 | 2, 0 | 0.1 |  |
| transaction-partitions | 4GiB | 100% | 193 | 16384 of 16384 | 1.6 | 931 | 525 | over 30 | 1403 | 7, 0 | 3.4 | **restart**: overloaded: 3 nodes (1, 2, 3) |
| transaction-partitions | 4GiB | 110% | 193 | 0 of 18022 | 3.0 | 638 | 10 | 5.9 | 312 | 0, 3 | 0.2 | refused in 8 ms: POLICY_VIOLATION |
| open-transactions | 512MiB | 10% | 180 | 409 of 409 | 0.2 | 71 | 10 | 0.5 | 11 | 1480, 27 | 0.5 |  |
| open-transactions | 512MiB | 100% | 180 | 4096 of 4096 | 2.2 | 135 | 10 | 0.5 | 11 | 5166, 28 | 3.3 |  |
| open-transactions | 512MiB | 110% | 180 | 4096 of 4505 | 5.8 | 147 | 11 | 6.9 | 11 | 6385, 485 | 2.6 | refused in 25 ms: NOT_ENOUGH_REPLICAS |
| open-transactions | 4GiB | 10% | 223 | 409 of 409 | 0.7 | 70 | 22 | 0.5 | 20 | 1462, 33 | 0.6 |  |
| open-transactions | 4GiB | 100% | 223 | 4096 of 4096 | 5.6 | 125 | 23 | 0.6 | 28 | 4597, 607 | 4.9 |  |
| open-transactions | 4GiB | 110% | 223 | 4096 of 4505 | 7.3 | 154 | 14 | 6.9 | 12 | 6600, 279 | 5.8 | refused in 27 ms: NOT_ENOUGH_REPLICAS |
| classic-members | 512MiB | 10% | 135 | 500 of 500 | 0.7 | 65 | 19 | 0.5 | 10 | 1000, 0 | 0.0 |  |
| classic-members | 512MiB | 100% | 135 | 5000 of 5000 | 2.1 | 166 | 222 | 0.6 | 72 | 10000, 1267 | 0.0 |  |
| classic-members | 512MiB | 110% | 135 | 5000 of 5500 | 3.2 | 186 | 75 | 0.6 | 148 | 10000, 7742 | 0.0 | refused in 273 ms: COORDINATOR_LOAD_IN_PROGRESS |
| classic-members | 4GiB | 10% | 248 | 500 of 500 | 0.7 | 63 | 68 | 0.5 | 22 | 1000, 0 | 0.0 |  |
| classic-members | 4GiB | 100% | 248 | 5000 of 5000 | 3.9 | 167 | 335 | 0.7 | 250 | 10032, 1235 | 0.0 |  |
| classic-members | 4GiB | 110% | 248 | 5000 of 5500 | 4.3 | 173 | 172 | 1.7 | 499 | 12478, 7946 | 0.1 | refused in 314 ms: COORDINATOR_LOAD_IN_PROGRESS |
| consumer-members | 512MiB | 10% | 115 | 500 of 500 | 0.1 | 78 | 40 | 0.5 | 11 | 3190, 0 | 0.0 |  |
| consumer-members | 512MiB | 100% | 115 | 5000 of 5000 | 1.0 | 195 | 429 | 0.6 | 110 | 31080, 1208 | 0.0 |  |
| consumer-members | 512MiB | 110% | 115 | 5000 of 5500 | 3.2 | 247 | 318 | 0.5 | 175 | 40830, 4704 | 0.0 | refused in 23 ms: COORDINATOR_LOAD_IN_PROGRESS |
| consumer-members | 4GiB | 10% | 272 | 500 of 500 | 0.3 | 86 | 118 | 0.6 | 35 | 3104, 0 | 0.0 |  |
| consumer-members | 4GiB | 100% | 272 | 5000 of 5000 | 1.0 | 221 | 280 | 1.0 | 222 | 31204, 594 | 0.2 |  |
| consumer-members | 4GiB | 110% | 272 | 5000 of 5500 | 3.5 | 193 | 338 | 0.8 | 154 | 33916, 6045 | 0.0 | refused in 33 ms: COORDINATOR_LOAD_IN_PROGRESS |
| offsets | 512MiB | 10% | 119 | 256000 of 256000 | 2.4 | 274 | 18 | 0.8 | 62 | 553, 23 | 0.3 |  |
| offsets | 512MiB | 100% | 119 | 2560000 of 2560000 | 16.2 | 409 | 13 | 2.9 | 30 | 711, 10 | 0.8 |  |
| offsets | 512MiB | 110% | 119 | 2578000 of 2816000 | 23.9 | 407 | 18 | 2.1 | 51 | 590, 7 | 1.6 | refused in 4 ms: INVALID_COMMIT_OFFSET_SIZE |
| offsets | 4GiB | 10% | 325 | 256000 of 256000 | 5.4 | 277 | 70 | 1.4 | 803 | 572, 28 | 0.5 |  |
| offsets | 4GiB | 100% | 325 | 2280000 of 2560000 | 40.0 | 514 | 71 | 1.9 | 498 | 330, 20 | 0.8 |  |
| offsets | 4GiB | 110% | 325 | 2578000 of 2816000 | 30.4 | 656 | 31 | 4.0 | 384 | 462, 18 | 0.8 | refused in 7 ms: INVALID_COMMIT_OFFSET_SIZE |
| offset-mebibytes | 512MiB | 10% | 103 | 102 of 102 | 1.1 | 372 | 12 | 0.6 | 25 | 545, 24 | 0.0 |  |
| offset-mebibytes | 512MiB | 100% | 103 | 948 of 1024 | 11.2 | 402 | 15 | 0.7 | 34 | 534, 17 | 0.2 | refused in 3 ms: INVALID_COMMIT_OFFSET_SIZE |
| offset-mebibytes | 512MiB | 110% | 103 | 948 of 1126 | 11.9 | 400 | 18 | 0.6 | 63 | 535, 19 | 0.2 | refused in 3 ms: INVALID_COMMIT_OFFSET_SIZE |
| offset-mebibytes | 4GiB | 10% | 273 | 102 of 102 | 3.6 | 310 | 57 | 0.9 | 205 | 530, 27 | 0.2 |  |
| offset-mebibytes | 4GiB | 100% | 273 | 948 of 1024 | 23.1 | 437 | 54 | 1.1 | 113 | 551, 15 | 0.4 | refused in 9 ms: INVALID_COMMIT_OFFSET_SIZE |
| offset-mebibytes | 4GiB | 110% | 273 | 948 of 1126 | 22.3 | 384 | 44 | 0.8 | 186 | 539, 21 | 0.4 | refused in 8 ms: INVALID_COMMIT_OFFSET_SIZE |
| kafka-connections | 512MiB | 10% | 94 | 1750 of 1750 | 0.3 | 50 | 43 | 0.5 | 15 | 2864, 0 | 0.0 |  |
| kafka-connections | 512MiB | 100% | 94 | 17500 of 17500 | 5.5 | 124 | 89 | 0.5 | 384 | 41788, 5 | 0.0 | refused in 4 ms: connection reset by peer |
| kafka-connections | 512MiB | 110% | 94 | 17756 of 19250 | 9.6 | 160 | 156 | 1.3 | 1068 | 58923, 14087 | 0.0 | refused in 9 ms: connection reset by peer |
| kafka-connections | 4GiB | 10% | 268 | 1750 of 1750 | 0.3 | 51 | 31 | 0.5 | 22 | 2934, 0 | 0.0 |  |
| kafka-connections | 4GiB | 100% | 268 | 17500 of 17500 | 7.3 | 136 | 198 | 0.3 | 423 | 49456, 4226 | 0.0 | refused in 13 ms: connection reset by peer |
| kafka-connections | 4GiB | 110% | 268 | 17755 of 19250 | 11.1 | 186 | 251 | 0.6 | 1130 | 63468, 9025 | 0.0 | refused in 12 ms: connection reset by peer |
| http-connections | 512MiB | 10% | 90 | 1000 of 1000 | 0.4 | 68 | 47 | 0.5 | 25 | 1618, 0 | 0.0 |  |
| http-connections | 512MiB | 100% | 90 | 10000 of 10000 | 2.8 | 322 | 33 | 0.6 | 715 | 11925, 17973 | 0.0 | load: 429 overloaded |
| http-connections | 512MiB | 110% | 90 | 10257 of 11000 | 5.5 | 417 | 80 | 0.5 | 233 | 23067, 2559 | 0.0 | refused in 1 ms: 503 connection_limit |
| http-connections | 4GiB | 10% | 319 | 1000 of 1000 | 0.3 | 65 | 58 | 0.5 | 16 | 1536, 0 | 0.0 |  |
| http-connections | 4GiB | 100% | 319 | 10000 of 10000 | 1.7 | 320 | 68 | 0.5 | 259 | 19847, 8 | 0.0 |  |
| http-connections | 4GiB | 110% | 319 | 10250 of 11000 | 7.4 | 520 | 42 | 0.3 | 286 | 27791, 19648 | 0.0 | refused in 1 ms: 503 connection_limit |
| http-tails | 512MiB | 10% | 96 | 409 of 409 | 0.1 | 76 | 23 | 0.5 | 6 | 846, 1491 | 0.0 |  |
| http-tails | 512MiB | 100% | 96 | 4096 of 4096 | 0.5 | 300 | 35 | 0.3 | 67 | 8219, 8989 | 0.0 |  |
| http-tails | 512MiB | 110% | 96 | 4352 of 4505 | 6.5 | 316 | 65 | 0.6 | 116 | 8221, 14888 | 0.0 | refused in 1 ms: 429 overloaded |
| http-tails | 4GiB | 10% | 257 | 409 of 409 | 0.1 | 76 | 77 | 0.5 | 15 | 846, 1540 | 0.0 |  |
| http-tails | 4GiB | 100% | 257 | 4096 of 4096 | 0.8 | 307 | 81 | 0.6 | 95 | 8221, 9133 | 0.0 |  |
| http-tails | 4GiB | 110% | 257 | 4505 of 4505 | 0.9 | 326 | 95 | 0.6 | 590 | 9042, 11732 | 0.0 |  |
| keys | 512MiB | 10% | 95 | 80000 of 80000 | 1.0 | 169 | 29 | 0.5 | 19 | 1101, 0 | 0.0 |  |
| keys | 512MiB | 100% | 95 | 800000 of 800000 | 2.4 | 219 | 20 | 0.5 | 18 | 1097, 0 | 0.0 |  |
| keys | 512MiB | 110% | 95 | 880000 of 880000 | 4.9 | 230 | 15 | 0.5 | 15 | 1022, 83 | 0.0 | refused in 1 ms: the key index is full |
| keys | 4GiB | 10% | 198 | 640000 of 640000 | 1.9 | 244 | 18 | 0.9 | 83 | 1179, 0 | 0.0 |  |
| keys | 4GiB | 100% | 198 | 6400000 of 6400000 | 17.1 | 392 | 17 | 0.3 | 16 | 1066, 0 | 0.0 |  |
| keys | 4GiB | 110% | 198 | 7040000 of 7040000 | 23.1 | 415 | 19 | 0.5 | 18 | 1067, 52 | 0.0 | refused in 3 ms: the key index is full |
| headers | 512MiB | 10% | 106 | 6553 of 6553 | 0.1 | 279 | 20 | 0.5 | 20 | 43, 2 | 0.0 |  |
| headers | 512MiB | 100% | 106 | 65536 of 65536 | 0.1 | 223 | 13 | 0.5 | 18 | 43, 2 | 0.0 |  |
| headers | 512MiB | 110% | 106 | 0 of 72089 | 3.0 | 76 | 7 | 0.5 | 9 | 0, 45 | 0.0 | refused in 30 ms: INVALID_RECORD |
| headers | 4GiB | 10% | 200 | 6553 of 6553 | 0.1 | 286 | 20 | 0.6 | 52 | 44, 1 | 0.0 |  |
| headers | 4GiB | 100% | 200 | 65536 of 65536 | 0.2 | 221 | 114 | 0.8 | 31 | 45, 2 | 0.0 |  |
| headers | 4GiB | 110% | 200 | 0 of 72089 | 3.1 | 85 | 18 | 0.5 | 19 | 0, 45 | 0.0 | refused in 88 ms: INVALID_RECORD |
| batch-bytes | 512MiB | 10% | 84 | 419430 of 419430 | 0.0 | 79 | 8 | 0.5 | 9 | 44, 1 | 0.0 |  |
| batch-bytes | 512MiB | 100% | 84 | 4194304 of 4194304 | 0.0 | 361 | 26 | 0.8 | 44 | 46, 1 | 0.0 |  |
| batch-bytes | 512MiB | 110% | 84 | 0 of 4613734 | 3.1 | 110 | 7 | 0.5 | 7 | 0, 45 | 0.0 | refused in 3 ms: MESSAGE_TOO_LARGE |
| batch-bytes | 4GiB | 10% | 177 | 419430 of 419430 | 0.0 | 80 | 17 | 0.8 | 14 | 45, 2 | 0.0 |  |
| batch-bytes | 4GiB | 100% | 177 | 4194304 of 4194304 | 0.1 | 351 | 53 | 0.8 | 44 | 46, 1 | 0.0 |  |
| batch-bytes | 4GiB | 110% | 177 | 0 of 4613734 | 3.0 | 133 | 104 | 0.5 | 62 | 0, 45 | 0.0 | refused in 30 ms: MESSAGE_TOO_LARGE |
| decompressed-bytes | 512MiB | 10% | 66 | 3355443 of 3355443 | 0.0 | 73 | 3 | 0.3 | 3 | 41, 2 | 0.0 |  |
| decompressed-bytes | 512MiB | 100% | 66 | 33554432 of 33554432 | 0.0 | 90 | 7 | 0.5 | 6 | 44, 1 | 0.0 |  |
| decompressed-bytes | 512MiB | 110% | 66 | 0 of 36909875 | 3.0 | 85 | 8 | 0.3 | 7 | 0, 43 | 0.0 | refused in 19 ms: MESSAGE_TOO_LARGE |
| decompressed-bytes | 4GiB | 10% | 126 | 3355443 of 3355443 | 0.0 | 75 | 7 | 0.5 | 8 | 44, 1 | 0.0 |  |
| decompressed-bytes | 4GiB | 100% | 126 | 33554432 of 33554432 | 0.0 | 77 | 8 | 0.5 | 9 | 44, 1 | 0.0 |  |
| decompressed-bytes | 4GiB | 110% | 126 | 0 of 36909875 | 3.0 | 83 | 9 | 0.5 | 14 | 0, 45 | 0.0 | refused in 10 ms: MESSAGE_TOO_LARGE |

## What the fixes cost the main job

An independent workload generator ran two catch-ups of a rack on 32 cores, alternately with a0cc9874 and ed1e6c2d, three times each. All runs passed, and no append failed.

| Workload | Build | Worst p99, ms | In step after, s | CPU per append, µs |
|---|---|---|---|---|
| A slice of the fleet | a0cc9874 | 30, 25, 26 | 5.3, 4.4, 4.4 | 204, 189, 191 |
| | ed1e6c2d | 25, 24, 27 | 4.5, 4.2, 4.3 | 188, 182, 189 |
| Hot partitions | a0cc9874 | 34, 38, 36 | 5.5, 4.4, 4.5 | 245, 239, 247 |
| | ed1e6c2d | 32, 28, 30 | 4.4, 4.3, 4.3 | 249, 239, 240 |

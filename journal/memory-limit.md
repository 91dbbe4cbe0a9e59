# The default memory limit, and the cost of a connection

Figures are single runs on a busy 32-core Xeon.

## The default

512 MiB applied on any server. The default is now three quarters of the cgroup's limit, which also pays for socket buffers, or a quarter of the machine, and at most 4 GiB.
`automemlimit` reads both cgroup versions. The caches and the steady WAL keep their sizes of 512 MiB. A busy node with 1,536 MiB peaks at 1,180 MiB; with little live memory it stays small.

## What degraded four leaders at 512 MiB

[The diagnosis](stepdown-diagnosis.md) left that open. It is `ProducerBytes`: 2,000 producers in 140 groups need 85 MB, and eviction starts at 64 MiB.
Three nodes, 20,000 appends/s, 512 MiB:

| `ProducerBytes` | p99 in ms, windows from 25 s | Generator's lag, p99 |
|---|---|---|
| As shipped; the first eviction is at 30 s | 63, 338, 716, 2,634 | 10 to 129 ms |
| Four times as much | 128, 119, 116, 161 | 25 to 37 ms |

Lookups took 1.0 of 10.4 CPU seconds, off the loop. Another 1.4, a third of the loop, attempted up to 128 waiting appends again at each change of their group. That bound is now 4; its gain was not measured alone.
At 1,536 MiB, eviction starts at 660,000 producers per node.

## Connections

A reader was a coroutine for the life of its connection. It now returns between requests, and the next input takes a coroutine from a pool. `crypto/tls` resumes after a temporary error.

| 17,000 idle TLS connections with client certificates | Heap | Stacks | Per connection |
|---|---|---|---|
| 3c06bf10 | 215 MiB | 136 MiB | 21 KiB |
| Pooled | 203 MiB | 4 MiB | 12 KiB |

A third of the rest is the TLS read buffer, and a quarter the parsed certificate. The machine allowed 20,000 open files, so 25,000 connections were not run.

Connections were refused only once live memory had passed the soft limit, when the collector already ran continuously. They now have a third of the limit, at 16 KiB each with TLS: 32,768 at 1,536 MiB.
A handshake cost 1.3 ms, so more than 512 waiting per core are reset, and one whose client has left is skipped.

## The produce path

At 40,000 appends/s on one unreplicated node, socket calls take 26% of the CPU time, and parsing, validation and request buffers 10%, with four allocations. Pooling those would gain about 1%, and was not built.
At 6,000 appends/s of 1 KB on three nodes, `BenchmarkClients` gave 476 µs per append for Kafka, 638 for HTTP to the leader and 663 through any node, at a p99 of 6, 18 and 29 ms.

## A flood of connections

`BenchmarkIdleConnections` and `BenchmarkReconnect`, on eight cores of an idle AMD EPYC, alternating with 3c06bf10, three runs each. The limit on open files was 20,000, of which a node now gives
Kafka 17,500. So 25,000 connections were not run; they fit the budget from a `memory-limit` of 1,172 MiB.

| 19,000 TLS connections are offered | Accepted | CPU s for all | Idle CPU, % of a core | RSS, MiB |
|---|---|---|---|---|
| 256 MiB, 3c06bf10 | 8,995–9,024 | 25–26 | 280–300 | 234–236 |
| 256 MiB, now | 5,461 | 6.5–6.7 | 0.6 | 196–198 |
| 1,536 MiB, 3c06bf10 | 19,000 | 19–25 | 0.6–1.0 | 839–915 |
| 1,536 MiB, now | 17,500 | 17.8–17.9 | 0.6–0.8 | 468–474 |

An accepted connection takes 1 ms, so by subtraction a refused one takes under 0.1 ms.

One of 12 servers' share of 150,000 producers is 12,500. All logged in at once, with TLS and SCRAM, beside 15,000 appends/s. That took 28.6 and 29.1 s, at a p99 of 23 and 20 ms for the others.
The third run failed, with a client error that was not recorded. 3c06bf10 finished one run, in 32.9 s at a p99 of 463 ms.

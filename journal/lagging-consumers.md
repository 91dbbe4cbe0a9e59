# Consumers that fall behind

## Problem

On 12 servers with a rack away for 30 minutes, the tailing consumers' p99 was 256 s, on all ten load machines. Compaction removed 33.7 million records before a consumer had read them.
One server took 43 MB/s of appends and served 12 to 25 MB/s for 11 minutes, in 80 to 250 fetches a second. The fetches were therefore prompt, but small.

A consumer that is late by a few seconds reads old records, and the [replay limit](pacing-mechanisms.md) bounds those in each response. The limit shrinks when the link's peak delay exceeds the one that it learned
before the replay. If the noise rises during the replay, the limit falls to 128 KiB and stays there, because the consumer never reaches the end. No earlier run had been long enough to show it.

## Options

All figures are from `test/catchupmodel`, in virtual time, one seed unless a range is given. In *noisy*, producers append 30 MB/s to three nodes, and 10 ms of jitter begin one second into the replay.
In *saturated*, replication and one tailing consumer take 60% of each link of 20 MB/s.

| Least size of a response | Noisy, MB/s: one consumer | Three, in all | Saturated, p99 in ms: one replay | Two |
|---|---|---|---|---|
| 128 KiB, as before | 4.5 | 14 | 49 | 58 |
| Twice what was appended since the consumer's previous response | 72 to 81 | | **8,414** | **19,111** |
| 1.5 times that, up to 25 ms of the node's traffic (2d8cb351, removed) | 38 | 69 | 79 | 130 |
| The same, up to 12.5 ms | 11 | 102 | 60 | 86 |
| 12.5 ms of the node's traffic | 11 | 90 | 47 | 77 |
| **8.3 ms of the node's traffic** | 6.4 | 32 | 45 | 67 |

The last is twice the link's budget, which the limit tolerates anyway, and needs no state. It has the least cost where the link is really full. With four consumers it gives 72 to 85 MB/s in three seeds,
against 20 before, because each consumer's reads prove more of the link. Beside a backfill the old minimum stays: without that condition, an early variant lengthened the `readers` catch-up from 4.9 to 5.6 s.

**Wrong guess.** A minimum in proportion to the learned jitter changed nothing in *noisy*, probably because the baselines absorb steady noise.

## What stands in the way

One consumer alone still cannot outpace the producers in *noisy*; that is a known issue. A node cannot tell a full link from a noisy one by round trips. The kernel's delivery rate of the consumer's connection could, and was not tried.

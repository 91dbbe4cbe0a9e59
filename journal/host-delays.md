# Delays of the host are no evidence about the disk

This continues [admission-window.md](admission-window.md).

## Problem

Twelve servers whose host withheld 10 to 30% of their time refused 2.85 million appends, at 40% of their processors and disks. Their loops were busy all the time, in batches of 4 to 25 ms.
The slowest stored 70 MB/s of records for other leaders, while its own 43 groups fell to 630 records/s. Elsewhere, a node deferred its flush on a tmpfs.

| Cause | Change |
|---|---|
| The allowance for host delays ended when the WAL's queue took the latency target to write. That queue counts entries as uncompressed, grows with the loop's delay, and was divided by a bandwidth that the same delay had lowered | The queue counts only if WAL writes are at the disk for over 40% of the time, as measured on the writer's thread |
| The window is the drain rate times a latency. Where other leaders cause the delay, both fall until the fixed 80 KiB remain: 200 kB/s at 400 ms | The rate is at least a fifth of the WAL's |
| A probe empties the window for up to two commit latencies in every 2 s | None while the allowance explains the latency |
| The deferral's demand is the WAL's rate over that bandwidth | It is at most twice the WAL's time at the disk, unless a throttle is known |

The allowance is also computed once per tick instead of several times per append.

## Results

`TestDelaysOfTheHostDoNotThrottleGoodput`, in virtual time: three nodes take 12 MB/s of compressible records, with disks that are 15 to 20% busy. The figures are the acknowledged share of the load.

| Mean delay of a batch | 45 ms | 60 ms | 80 ms |
|---|---|---|---|
| Before | 98% | 84% | 54% |
| The first two changes | 98% | 92% | 72% |
| Also fewer probes | 98% | 94% | 73% |

The second change has only a unit test, because in the model a single slow node hands over its groups.

## Options that were not built

| Option | Reason |
|---|---|
| The WAL's rate times the share of led groups, as the floor | It fails for a few hot groups, and was a third as high for the slow server |
| An allowance above four times the target | A loop that its own appends saturate lengthens its batches with the window, so the bound is what quiet producers get. It now grows [while input waits in the sockets](retry-storms.md) |

## The flush

At 80 ms the flush limited the appends: each of its jobs waited for a turn of the loop, the scheduler fitted a disk of 21 MB/s as 7 to 14, and the backlog stayed near 50%.
Since the scheduler separates those waits from the device's time, that case acknowledges 98% of its load.

# The cost of an append

All figures here: three nodes and the load generator on one 8-vCPU virtual machine, 15,000 appends/s of telemetry,
2,000 connections, 100 groups, one tailing consumer, no throttle, single 10 s runs. The machine's host was shared: p99
of the same build varied from 8 to 21 ms, so only CPU is compared, and differences under 5% mean nothing.

## Profile of the first version

323 µs per append (with the profiler on). System calls 28%, the Go scheduler's futexes and polling 20%, zstd on
three replicas 11%, the loop without its system calls about 25%. Most of the loop's time was cache misses on the first
touch of a group, not instructions.

## Changes

| Change | CPU per append | Kept |
|---|---|---|
| First version (this row alone with the profiler on, which overstates the next gains) | 323 µs | |
| Frames and WAL writes at most every 500 µs | 277 µs | yes, while the node is busy |
| The same at 1 ms | 267 µs, p50 1.1 ms higher | no |
| 500 µs, but acknowledgements sent at once | 291 µs | no |
| Read rounds per peer node, without batching | 278 µs | yes |
| Both | 263 µs | yes |
| Both, without the tailing consumer | 244 µs | (the consumer's remaining cost) |
| Both, with huge pages for the heap | 250 µs | no: it needs `madvise` on the runtime's arenas |
| Both, with GOMAXPROCS=2 | 235 µs | no: it would cap the highest rate |

**Batching** is switched by load. Go's timers round up to a millisecond when the process is idle, so a single client
that waits for each acknowledgement would otherwise be several times slower.

**Read rounds.** The first version confirmed each group of a fetch with its own heartbeat. A tailing consumer fetches 33
groups some 400 times a second, which made more consensus messages than the appends did. A node now keeps one
counter, its epoch, that changes when any of its replicas leaves a term. A follower reports the epoch with each
heartbeat reply; if its node answers a later round with the same epoch, that follower's term has not changed. This is
not the "still alive" answer that the protocol warns of: any election on that node makes all groups fall back to their
own heartbeats for one round.

## A wrong guess

On separate machines, 2 ms of batching was expected to cut CPU by a third. It changed nothing measurable (1.0 core per
server at 4,600 appends/s, before and after): the per-group read heartbeats hid the gain.

A second attempt, after the read rounds were fixed, let the interval grow with the number of peers (200 µs each, 2.2 ms on
12 machines) so that frames per second stay flat. CPU did not move (1.1 cores per server), and p50 rose from 14 to 17 ms. Dropped.

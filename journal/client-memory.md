# Memory of client requests

## Problem

A Produce request reserved its announced size for as long as it took to arrive, so seventy uploads of 1 MB at 50 kB/s
blocked every request above 16 KiB. Decompression was limited to one batch per core, not in bytes. A Fetch that found
its budget exhausted still got its first batch, of up to 4 MiB, and an HTTP page was counted after it was built. HTTP
had its own reservation type, ended every upload after 30 s and refused gzip. A zstd frame that declared a window above
32 MiB was refused, although no window is allocated.

## Options

| Option | Outcome |
|---|---|
| A larger budget, or one more size class | Not built: it moves the number of slow clients at which appends stop |
| Write slow uploads to disk | Not built: unpaced writes beside the WAL |
| Reserve in small steps as bytes arrive | Not built: with more uploads than memory, all hold a part and hardly any finishes |
| Revoke the oldest transfer | Not built: under lasting pressure, none lives long enough to finish |
| Read 16 KiB, measure the client, then reserve a usual request whole; revoke only much slower transfers | Chosen |

`internal/memory` serves both front ends and decompression:

- A reservation grows only if all that it may still need is free. That is the banker's rule, and excludes a deadlock.
- Slow clients leave an eighth of a pool free and block no fast one. They wait for each other.
- A waiter revokes transfers that need over four times its own time, slowest first.
- A long poll reserves no records. A read from segments reserves before it starts. Records that do not fit are
  dropped, and read again after a wait.
- Decompression tries a 1 MiB buffer, then the single 32 MiB one. Idle buffers are weakly referenced.
- A gzip body is decompressed twice, first only to learn its size.

## Results

Peak RSS in MiB with a limit of 512, from `test/memory`, on a shared 32-core machine. "Before" is one run; "after" is
the range of four, in a cgroup, with `GOMAXPROCS` 2 and 32 and a soft limit of 80%.

| Load | Before | After |
|---|---|---|
| Batches that expand, in every codec | 3,363 | 180 to 210 |
| HTTP readers of a record that expands to 30 MB | 1,401 | 412 to 453 |
| Requests that expand when decoded | 507 | 133 to 267 |
| All loads at once | 1,888 | 436 to 501 |

Consumers of 4 MiB batches that read nothing took the old node to 2,900 MiB in 20 s, but only with the batches in
segments. The first version of that test read them at once, and passed on the old node too.

Beside 1,000 uploads at 50 kB/s, 20 KB appends had a maximum latency of 36 ms. `BenchmarkProduce` still makes 4
allocations per request. Its CPU time, pipelined, was 14.3, 15.1 and 12.9 µs before and 15.0, 13.4 and 12.7 after; with
200 connections, 32.8, 37.1 and 31.3 before and 38.3, 36.7 and 34.7 after. The machine was too busy to resolve that.

## Garbage, and a leak that looked like it

Released buffers stay resident until a collection ends, and allocating them costs the collector no work, so it hardly
slows their goroutines. Single loads reached 490 MiB with the soft limit at 90%, and 468 at 80%. It is now 75%.
With three nodes under all loads at once, 7 of 12 runs still passed the limit. Making large allocations wait for a
collector that is behind (`WaitForCollector`) left 2 of 12.

Blaming garbage alone was a wrong guess. The queue of cold reads did not clear the entries that it had started, so its
array kept their records: up to 2,270 MiB once the test read from segments. With that fixed, stalled consumers peaked at
390 to 402 MiB in 12 runs, and all loads at once at 424 to 454 in 9. Whether the lower soft limit and
`WaitForCollector` are both still needed, and what they cost in CPU, was not measured.

## A common ceiling

The budgets add up to 336 MiB besides the node's own queues, and all loads at once reached 525 MiB on a busy machine.
Charging every other user of memory by an estimate was not built: each new cache would need one. Instead each collection
measures what is live, and the large pools shrink when that passes 65% of the soft limit. Peak RSS in MiB, at load
averages of 13 to 58, so rows compare only roughly:

| Design | Producers of large batches | All at once |
|---|---|---|
| No ceiling | 481; later 426 to 448 in 4 runs | 500 |
| Ceiling at 80% | 468 | 428 |
| At 65% | 449 to 477 | 414, 425 |
| A peak applies for 5 s, since each flush reopened the pool | 387 to 448 | 2 cores: 400 to 404 in 8 runs. 32 cores: 419 to 493 in 20 |
| And the 32 MiB decompressor waits for the collector | | 32 cores: 409 to 476 in 12 |
| And free pages are released before a large allocation (chosen) | | 32 cores: 407 to 445 in 23, and 479 once |

Alternating runs of the producers wrote 1,412 to 1,589 batches without the ceiling and 1,497 to 1,740 with it, and had the
same RSS. A pool that shrinks breaks the banker's rule, so a holder keeps the capacity with which it was admitted.

## Not solved

- The ceiling acts after a collection, and the flush's buffers never wait for one. The margin is measured, not proven.
- HTTP connections are bounded by number only. The largest decompression buffer is 32 MiB at any `memory-limit`.

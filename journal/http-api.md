# HTTP data API

## Shape

**Forward or redirect.** A redirect costs a truck a second TLS handshake and needs every node to be reachable from
outside, so nodes forward over the peer connection. The receiving node authenticates, partitions and builds the batch;
the leader only validates and appends it. Clients that want to skip the hop can list the leaders.

**Two append routes.** Choosing between a raw value and an envelope by `Content-Type` fails for the main case, where
the value itself is JSON. So `/records` is always raw and `/batches` always an envelope.

**Unwritten or unknown.** The node retries refusals until the timeout, and unknown outcomes only for named producers.
Once an attempt is unknown, the request stays unknown whatever later attempts say: "overloaded" from the new leader
proves nothing about the old one. A named append leaves its leader as soon as another is announced. It may then find
its own first attempt and report `is_duplicate`; calling that a new write could misreport a real duplicate.

**JSON.** `encoding/json` replaces invalid UTF-8 and lone surrogates, accepts duplicate members and ignores case, all
of which alter a record silently. `jsontext` refuses them. Decoding token by token also stops 8 MiB of `{},` from
becoming millions of allocated records.

**Memory.** Reserving `Content-Length` would let eight stalled uploads take the whole budget, so the reservation grows
with the bytes received. A page is rendered before it is written, so a stalled reader holds that page and no
decompressed batch. Reads and appends have separate budgets. Neither is shared out per user.

## CPU per append

The goal was at most twice the Kafka path. The expectation was that `net/http` would miss it and need a hand-written
parser. It did not: replication and the WAL dominate both paths. In a profile at 15,000 appends/s, `net/http`'s
goroutines were 42% of a node, including the loop's work that they run inline, and system calls 36%. The first
version measured 1.2 to 1.5 times Kafka on a shared machine. [The figures of 0.2.0](figures-0.2.0.md#client-benchmarks) are lower.

## Forwarded calls inside replication frames

Each forwarded append cost a write for the call and one for the reply. They now join the peer's next live frame.

| 1 KB, through any node | Own frames | Shared frames |
|---|---|---|
| Shared machine, 15,000/s: CPU per append, µs | 541, 513, 433 | 499, 447, 538 |
| 8 saturated cores, 15,000/s: p99, ms (one run) | 88 | 134 |
| 8 quiet cores, 6,000/s: CPU per append, µs | 680, 678, 654 | 684, 657, 612 |
| 8 quiet cores, 6,000/s: p99, ms | 22.0, 19.3, 17.8 | 14.9, 14.4, 7.5 |

The change was dropped (6ffc39d) on the first two rows and the first run of the third, and restored when the
alternated runs were complete. It gains little CPU. The gain in p99 is uncertain: three later runs with shared frames,
on a newer node and without a control, gave 22.5, 12.5 and 27.3 ms.

## Benchmark mistakes

- At 15,000 appends/s on 8 cores, HTTP's p99 was 88 ms against Kafka's 18. The HTTP clients used 3 cores, 4% was idle,
  and the starved leaders refused appends. The benchmark now runs at 6,000/s, which measures the servers.
- With 900 producers on a busy machine, a quarter of the HTTP appends waited for the previous one and were batched, which flattered their
  CPU. With 2,010 uniform producers it is under 0.2%, and the benchmark reports the share.

## Beside the Kafka protocol, by size

Go's `net/http` client sent to all three nodes in turn, so two thirds of the requests were forwarded. Kafka requests went to the leaders.
One run on a shared VM gave this CPU time of all servers; a size in MB is that of the values.

| Request | HTTP | Kafka protocol | Largest cost of HTTP |
|---|---|---|---|
| Append 1 kB | 263 µs | 96 µs | `net/http`'s goroutines, 37% |
| Append 250 × 1 kB of JSON; of random bytes | 26; 21 ms/MB | 13; 11 ms/MB | Parsing strings, 14%; with base64, 16% |
| Append one value of 900 kB, text; random | 15; 13 ms/MB | Not measured | |
| Read pages of JSON; of random bytes | 7.5; 5.4 ms/MB | 2.8; 1.3 ms/MB | Escaping, 31%; base64, 20% |
| **Read with `limit=1`** | **3,160 µs** | | It read, decoded and forwarded 1 MiB |

A page with a limit now first reads 2 KiB per record, and eight times as much while that fills no page. Text is checked and escaped in one pass,
base64 is encoded by a vectorized library, and a string without escapes is not unquoted.

The first branchless escape loop was slower than the library (473 against 609 MB/s). Loading eight table entries before storing any made it faster
(1,305 against 1,056). The probable cause is a host that disables speculative store bypass.

Three alternating runs, by the [method of batch-copies](batch-copies.md#method), whose changes the appends include:

| Request | 3c06bf10 | 1127acc4 |
|---|---|---|
| Read with `limit=1` in a batch of 250 kB, JSON, µs | 3,314, 3,335, 3,430 | 1,016, 1,020, 1,087 |
| The same, random, µs | 2,686, 2,754, 2,902 | 780, 833, 844 |
| Read pages of JSON, MB/s per core | 115, 120, 120 | **76**, 163, 189 |
| Read pages of random bytes | 160, 161, 162 | **67**, 153, 196 |
| Append batches of JSON | 31, 34, 35 | 49, 49, 55 |
| Append batches of random bytes | 43, 46, 48 | 54, 59, 63 |
| Append 1 kB with 64 connections, µs | 210, 213, 219 | **250, 255, 261** |

Both low reads are from the same run, and have no known cause. Single appends got dearer. Alone on 11 cores, they took 171 µs with 3c06bf10,
178 with ea1ff983 and 184 now; no function stands out. A read with `limit=1` still decodes and forwards the whole batch that holds its record.

## Open gaps

Replay from a limited disk reaches 40% of its rate with one consumer (three nodes: 107 MB/s in all). Both protocols
read faster than that without the limit, so the front ends are not the cause; the cold-read path was not profiled.
A 1 MB record reaches an HTTP tail 6 to 9 ms after its acknowledgement; the split between encoding, forwarding and
the client's decoding was not measured.

## Dashboard

The server keeps no history: the page subtracts successive counter samples, so a dashboard that nobody watches costs
nothing, and a reload starts the charts again. Only 50 groups are in the document; filtering and drawing 2,000 took
15 ms in headless Chromium. Text enters through `append` alone, and Trusted Types makes the browser refuse anything else.

The image in docs/ shows a real lab run (6 nodes, 200 groups, 6,000 appends/s of random bytes, 3 GB missed by one rack).
Its machine had no browser, so the admin API's responses were recorded each second and served to the page afterwards.

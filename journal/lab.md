# The load generator and the lab

All figures are from a shared 32-vCPU virtual machine. Options without numbers were rejected on reasoning and
not built.

## A hot key and five batches in flight

A server deduplicates five batches per producer and partition, so one-record batches limit a key to five
appends per round trip: about 700/s at 7 ms. At 30,000/s the busiest of 4,000 Zipf keys gets about 1,400/s.

- More than five in flight breaks retries against Apache Kafka.
- Several producers per key loses the order per key, which is what the verifier checks.
- Strictly one record per batch measures the client's window, not the server. It remains as `max_merge: 1`.
- Chosen: waiting appends share the next batch, as in real clients. This favors a slow server, so the report gives
  the share: 0.2% at 3,000/s, 7 to 14% at 30,000 to 60,000/s on a contended host.

## What the verifier keeps

A digest per group cannot express an uncertain outcome or compaction. The verifier keeps 4 bytes per record
(27 bits of offset, 5 flags). "Superseded by a later record" alone would excuse nearly every loss on a compacted
topic with few keys, so each read also keeps one bit per offset: compaction leaves the offset empty, while a lost
record's offset is taken by another.

## Telemetry

The first field table compressed 7.5 times in 64 KiB zstd blocks, more than the 5.7 of the design's sample.
Trace IDs and accelerations took it to 6.4, and a raw CAN frame and a steering angle to 6.0. The fields were chosen to
reach that range; no real fleet data was available. Generating 1,000 bytes takes 1.1 µs (random: 0.4 µs).

## Sleeping for less than a millisecond

An idle Go process on Linux rounds sleeps up to 1 ms, which would double the lab profile's delays. A timerfd in the
runtime's poller needs neither a thread nor spinning. A wakeup still arrived about 200 µs late, so the clock
now wakes sleepers early by the median lateness that it observes (`BenchmarkLabProfile`, single runs):

| | Emulated | Fixed 25 µs lead | Adaptive lead |
|---|---|---|---|
| Synced 4 KiB write | 1,039 µs | 1,215 µs | 1,081 µs |
| 256 KiB write | 2,500 µs | 2,715 µs | 2,582 µs |
| Round trip, with the echo server's own time | 1,016 µs | 1,525 µs | 1,261 µs |
| One stream, echoed | 125 MB/s | 115 MB/s | 116 MB/s |

## Where links are emulated

The Kafka server and the transport write inline to a real `*net.TCPConn`, and a proxy would double the system
calls. So the dialing process emulates both directions, and the machines' queues are in shared memory. A chunk
reserves the sender's and the receiver's queue at the same instant; reserving the second at the first's end
would let one backlogged sender block an idle receiver. The lab process costs 140 to 195 µs per append with 4,000 or
more emulated connections on a contended host, with a flat profile (system calls 20%, scheduler 14%).

## The generator's own cost

`BenchmarkGenerator` with `-cpu 4`, against a server in the same process that stores nothing, without consumer
or verifier, three runs at a load average above 100: 300,000 appends/s on 8 connections cost 15 to 16 µs each, and
60,000/s on 4,000 connections 63 to 65 µs, the server's system calls included. Both saturate four cores (p99 479
to 778 ms, and 62 to 97 ms), so a measurement at those rates needs more. The profile is flat: system calls 26%,
payloads 15%, mutexes 12%. It was not repeated on an idle machine.

## Preloading

8 GB of telemetry in batches of 16, with 8 of 12 nodes up and the limits lifted, took 26.6 s including the
tailing consumer and the flushes.

## Wrong guesses

- The backlog's stored size was first estimated from value bytes alone, which made the bytes received look 7% too
  many. It now includes keys, framing and snapshot records. It is still an estimate: a preloaded run received
  0.94 of it.
- "Every node is ready" right after creating a topic can describe the catalog before the topic. The lab waits
  for healthy groups.

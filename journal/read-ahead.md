# Replay at disk speed

One consumer replayed 42 MB/s from a 100 MiB/s disk over a 1 Gbit/s link (`bench/scenarios/replay.yaml`, single runs on a shared
machine). A Kafka consumer has one fetch in flight per node, so the disk and the link took turns, which allows at most 55 MB/s.

| Change | Replay | Note |
|---|---|---|
| None | 42 MB/s | |
| After serving a range, read the next one ahead | 49 MB/s | 74 MiB/s for three seconds, then 50 |
| Also cap old records per response at 4 MiB instead of 16 | 69 MB/s | 73 MiB/s once the rate has ramped up |
| The same with 30 instead of 300 live appends/s | 79 MB/s | 83 MiB/s once ramped up |

The first guess for the drop after three seconds was that read-aheads expired or did not fit their budget. It was the response size:
without a link limit the rate held, and the drop came when the size had grown to its cap. A response that large no longer overlaps
with the consumer's own decoding.

What remains is mostly the live load: each of its 220 WAL writes a second takes a millisecond of the one disk queue.

Read-aheads share the budget of cold reads (1/32 of the memory limit; see [partial-reads.md](partial-reads.md)) and are dropped after 10 s. A consumer that reads one
range and stops costs one wasted read.

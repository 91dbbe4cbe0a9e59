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

## Many groups and little memory

With 40 groups and 64 MiB, 8 to 12 of 40 fetches waited for the disk. A response could grow to 4 MiB, while all read-aheads had 2 MiB.

| Change | Fetches that wait: list rotated by one; served groups listed last |
|---|---|
| None | 8; 12 |
| A response of several groups takes at most half of the read-ahead memory | At most 2; 4 |
| Also read ahead the first group that is not served, which a client may list first next | At most 2; at most 2 |

Skipping a first group that is not ready was rejected: only there may a batch exceed the limit, so a rotating client could starve it.

The cap first applied to all reads. `TestCatalogBacklogIsNotTransferredWhileTheReplicaIsRead` then failed, because the catalog was read in steps of 1 MB.
Exempting single groups did not repair that: the pacer's limit for the network also applied to internal reads, and no longer does.

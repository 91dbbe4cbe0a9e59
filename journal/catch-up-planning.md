# Planning and ordering catch-up

## Problem

A returning node has a gap in every group. It must choose a source and a form for each, an order among them,
and survive the loss of either end. Figures are from the three-node form of [figures-0.2.0.md](figures-0.2.0.md#catch-up) on an 8-core VM
with emulated limits.

## Comparisons

1.6 GB of telemetry in 100 groups; the variants ran in turn, three times. "Mean" is the average time until a
group is in step, from the nodes' reports every 250 ms.

| Variant | All in step, s | Mean, s | Worst 5 s p99, ms | Received, MB |
|---|---|---|---|---|
| Default | 5.1, 5.3, 5.3 | 3.3, 3.3, 3.4 | 21, 21, 20 | 228 |
| `catch_up.leader_only` | 5.3, 5.3, 5.7 | 3.4, 3.5, 3.7 | 17, 15, 27 | 226 |
| `catch_up.fair_sharing` | 5.4, 5.3, 5.6 | 4.3, 4.3, 4.7 | 21, 27, 21 | 226 |
| `disable_compression` | 34.0, 33.0, 34.1 | 15.4, 15.6, 15.9 | 27, 22, 22 | 1,695 |

- **Compression** is worth 6.4 times, more than everything else together.
- **Fewest bytes first** restores the average group 25% sooner and does not change the end.
- **Any replica as the source** gains nothing here, which was not the expectation: leaders are already spread over
  both sources, and the receiver is the bottleneck. It stays because it is what survives a slow or dead source:
  in `entries-win.yaml` the only fast source is a follower.

## Rejoin first, or in order

One of the two other nodes is killed when 30% of the backlog has arrived. `in_order_catch_up` counts a replica
for commits only once it has no gap. One run each.

| Payload | Design | Longest pause of a group | Appends above 50 ms | Failed |
|---|---|---|---|---|
| Telemetry, 2.4 GB | Rejoin first | 0.3 s (0.5 s in another run) | 1,811 | 0 |
| Telemetry, 2.4 GB | In order | 4.5 s | 26,822 | 0 |
| Random, 2.5 GB | Rejoin first | 0.3 s | 2,319 | 0 |
| Random, 1.2 GB | In order | 20.2 s | 103,874 | 25,875 |

In order, the pause is the rest of the catch-up, so it grows with the backlog.

## Protocol

A request cannot name the next chunk's offsets, because only the source knows where its blocks end. The options:

| Option | Outcome |
|---|---|
| One request at a time per gap | Stateless, but one large gap would get one chunk per round trip and disk read. Not built. |
| A cumulative byte credit per stream | The unused remainders of several streams can fill the window with none large enough for a block. Not built. |
| Numbered requests, each answered once, with the position kept by the source | Chosen. An answer returns the unused part of its reservation, and names the size of a block that did not fit. |

A hole in a stream restarts it at the receiver's position. A new stream has one request outstanding until it
delivers, so reordering cannot prevent progress. Timeouts double per source, or a very slow only source would
never deliver.

## Snapshot or entries

Every replica compacts soon after the point commits, so sources differ only for a while, or when one has been
away. Then the planner's choice is real:

| Scenario | Decision |
|---|---|
| `snapshot-wins.yaml` | snapshot, 22.0 MiB in 0.69 s, over entries, 397.2 MiB in 12.41 s |
| `entries-win.yaml` | entries, 161.3 MiB in 5.04 s, over a snapshot from a slow disk, 138.2 MiB in 16.47 s |

An unmeasured source is assumed to be fast, so the second case first tries all three slow sources. A measurement used to
expire after 10 s, so equally slow sources took turns: 24 changes in 121 s in the model, each discarding the requests in flight. Each retrial of a slow source now
quadruples that lifetime for all sources, which leaves 4. A count per source left 8. The estimate still ignores that entries below the compaction point must
be compacted locally afterwards.

## The last gap

Fewest bytes first leaves the busiest group for last. On 12 nodes its source then sent 8 to 22 MB/s for 1.9 s of an 8.1 s catch-up, while the receiver's disk
was idle (8 cores, so the sources were starved). A gap with more than an eighth of the node's remaining bytes now starts at once. Such a gap is also [split among its sources](catch-up-bytes.md#one-large-gap).

With the [WAL bypass](wal-bypass.md), a node's replicas are in step together. The order still decides when each group's history has all its copies.

## Deleted switches

d88563d deleted `catch_up.leader_only`, `catch_up.fair_sharing` and `in_order_catch_up`. Its parent, ce03930, still has them.

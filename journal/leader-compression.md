# Compression at the leader

## Problem

At 25,000 appends/s, a server sent 70 MB/s of raw records to its peers, and each of 3.5 replicas compressed them again with LZ4 for its WAL.
The goal was a third of 3d63ece's uncompressed peer and disk bytes, with no more CPU time and no more work on the event loop.
An append costs 2.5 copies on the network, each with about 55 bytes of messages, so a batch of 1,090 bytes must shrink to 320.

## Codecs

`BenchmarkEntryCodecs` in `internal/loadgen`: batch bytes ÷ encoded bytes for 2,080 batches of one record. The data is described in
columnar-blocks.md; "mixed" shuffles the four JSON streams. Only the delta codec's ratio includes its dictionaries.
Times are for the generator, on a heavily loaded host, so read them as ratios.

| Codec | generator | bus | car | obd | mixed | bus, car, obd as protobuf | Encode, µs | Decode, µs | Encode random bytes, µs |
|---|---|---|---|---|---|---|---|---|---|
| LZ4 over a frame of 8 | 2.4 | 2.1 | 2.2 | 3.0 | 1.7 | 1.5, 1.7, 1.7 | 3.5 | 0.4 | 4.8 |
| S2, dictionary of 4 batches | 2.7 | 2.2 | 2.4 | 3.4 | 1.9 | 1.5, 1.8, 1.6 | 4.1 | 1.3 | 3.7 |
| zstd, dictionary of 4 batches | 4.0 | 2.4 | 3.1 | 3.7 | 2.5 | 1.5, 1.9, 1.5 | 17 | 7.3 | 31 |
| zstd stream, flushed per batch | 4.9 | 3.1 | 3.7 | 7.0 | 3.8 | 2.1, 2.7, 2.9 | 16 | 5.7 | 32 |
| **Delta** | 3.8 | 2.6 | 3.2 | 4.4 | 2.8 | 1.7, 2.0, 1.8 | 3.4 | 1.3 | 0.1 |

A frame or a stream belongs to one connection or one WAL, so it is encoded six times per append: 96 µs for the zstd stream, as much as all
other work. It also mixes topics. S2 misses the ratio. So `internal/delta` was written: matches come only from the dictionary, a position is
predicted from the previous match, and digits take four bits. Its encoding time includes a verifying decode. With its parameters as constants,
it fell to 2.2 and 0.8 µs.

| Variant | Result |
|---|---|
| Hash 4, 5, **6** or 8 bytes | generator 3.72, 3.75, 3.83, 3.85; bus 2.59, 2.58, 2.58, 2.40 |
| A dictionary of one batch, instead of up to four dissimilar ones | The same for one JSON shape; mixed 1.08; obd as protobuf 1.30 |
| Up to six, added unless a sample shrinks to 40% | bus 2.89, the others at most 8% better. Not taken: a WAL holds each dictionary several times |

With 16 records per batch the ratio is 4.5, where zstd has 6.7. Batches above 32 KiB stay raw, because followers decode on the loop. The
WAL's LZ4 still applies to those.

## Where the dictionary lives

The first plan was to encode against the previous entry, which needs no dictionary. It was dropped before it was built: one damaged WAL write
would make all of the group's later entries undecodable, and a recovery promises to use every intact write. A dictionary in the replicated
state would reach checkpoints and backups, and outlive its records there.

So a dictionary is only a property of a stream of entries (`raft/compression.go`):

- The leader makes one from 8 consecutive batches of the group, again after 512 more or 8 failures, and discards it when it proposes
  any deletion or compaction, steps down, or is idle for a second. If no sample shrinks, the next 512 batches are not touched.
- A follower gets it with the first entry that needs it, and again after a probe. One that cannot decode an entry treats it as lost.
- A WAL has it in two different writes after each base.
- The batch's CRC travels unchanged, and an XXH3 covers the whole entry. The metadata group is not compressed.

An entry's size depends on other records of its group, as a block's already does. Someone who can both append to a group and observe the
peer traffic could learn from that.

## Result

`bench/fleet` on loopback of an idle 32-core VM: 5 servers with 4 cores each, unlimited disks, 25,000 appends/s and 586 replicas per server.
Three alternating runs of 15 s; the last window of each. The loop's share is `runBatch` in the profiles.

| Build | Peer bytes | Disk bytes | CPU, µs | Loop, % of a core | p99, ms |
|---|---|---|---|---|---|
| 3d63ece, whose WAL was partly compressed | 2,760 to 2,770 | 3,830 to 4,160 | 99 to 102 | 63 to 70, and 28 to 33 for its readers | 43 to 61 |
| 89470e7 without this | 2,760 to 2,820 | 1,940 to 2,090 | 110 to 115 | 64 to 66 | 74 to 5,079 |
| 89470e7 | 800 to 815 | 1,370 to 1,410 | 98 to 99 | 84 to 89 | 63 to 74 |

**Wrong guess:** that shorter copies would repay the codec on the loop. With cold caches, encoding took 6.5 µs and each decode 1.8, and the
copies saved about 2.5 µs per append. So `Node.Append` now encodes before it posts, which a pipelined loop runs on other cores.
The first 16 bytes of a batch, which get its offset, are encoded separately. Decoding stays on the loop, because the peers' readers run there;
40% of it is the allocation. Followers could keep entries compressed until the flush, but reads, bases and backfill all use their batches.

With that change and others (c11a030), on another VM where block encoding was about 7% slower. At 5,000/s both builds ran side by side:

| Appends/s per server | Build | Peer bytes | Disk bytes | CPU, µs | Loop, % of a core | p99, ms |
|---|---|---|---|---|---|---|
| 5,000 | 3d63ece | 2,880 to 2,890 | 5,190 to 5,230 | 184 to 197 | 43 to 45 | 6 to 7 |
| 5,000 | c11a030 | 830 to 840 | 1,770 to 1,810 | 184 to 193 | 42 to 54 | 10 |
| 25,000 | c11a030 | 795 to 840 | 1,500 to 1,560 | 109 to 111 | 81 to 84 | 57 to 113 |

The codec's time on the loop fell from 28 to 15% of a core, but the whole loop's by only 4 points, for a cause that was not isolated.
**The goal of no added work on the loop is missed.** So is, narrowly, the disk's third at 5,000/s. 3d63ece did not run at 25,000/s on this VM,
so the CPU goal is not confirmed for this commit.

Peer bytes per append for the real streams, in single verified runs at 960 appends/s per server. Frames then hold about one entry, so about
350 bytes are messages and frame headers:

| | bus | car | obd | bus, car, obd as protobuf |
|---|---|---|---|---|
| 3d63ece | 1,305 | 2,909 | 1,502 | 1,002, 1,362, 681 |
| Compressed | 693 | 1,106 | 549 | 762, 776, 521 |

None of them reaches a third.

## Encoding each block once: not built

A batch that fills a block by itself is the [exception](large-batches.md).

A follower could take the leader's block, and compare the block's XXH3 with that of its own batches instead of encoding them.

| Per append, at 25,000/s | Today, measured | Encoded once, computed |
|---|---|---|
| `EncodeBlocks`, a third of which is its verification | 24 to 26 of 99 µs | About 7 of 82 µs |
| Peer bytes, with blocks of about 65 bytes per record | 810 (29% of 3d63ece) | 970 (35%) |
| The same for car, with 120 | 1,106 | 1,400 |

It would save 17% of the CPU time, which is 0.4 of 8 cores on a server that uses 2.5, and none of it on the loop. It would add 20 to 27% of
peer bytes, which misses the goal, and a transfer per block on the loop. Followers would also have to flush at the leader's boundaries and
wait for it, with local encoding as a fallback, whereas each now flushes when its own memory or WAL requires. It may win where cores are scarce.

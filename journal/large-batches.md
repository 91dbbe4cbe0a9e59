# The CPU time of large batches and of replay

[batch-copies](batch-copies.md) continues this, and has later figures.

## Problem

With three replicas, 3c06bf10 appended 42 MB/s of batched JSON per server core, 87 of random values and 220 of zstd batches, and replayed
500 MB/s of columnar blocks and 650 of incompressible ones. Kafka reached 185, 160, 221 and 1,900 to 3,000. The goals were 100, 200, 440, 800 and 2,500.
Without any block compression JSON reached only 72, for a cause that was unknown.

## Method

Three nodes with 3 cores each on tmpfs, 48 groups, saturated by pre-encoded batches of 250 values of 1,000 bytes, for 2 s per cell. The cores were
exclusive, but the VM was otherwise overloaded, so 3c06bf10 reached only 30 to 70% of the figures above. **All of this is diagnosis, not a benchmark.**
The cell `bulk` of `bench/compare` measures the same beside Kafka, and has not been run on an idle machine.

## Where the time went

Shares of all servers' CPU time before these changes, from one `perf` run each:

| Batched JSON | % | Random values | % |
|---|---|---|---|
| Columnar encoding, three times | 33 | Copies in user space | 18 |
| Its verification, three times | 16 | tmpfs: allocating pages | 16 |
| **LZ4 for the WAL, three times** | **14** | CRCs | 9 |
| Copies in user space | 9 | Columns and their verification, which save 0.8% | 8 |
| Sockets and their page faults | 9 | Sockets | 8 |
| | | tmpfs: writes | 7 |
| | | Clearing buffers | 5 |

That explains the 72: without block compression the WAL is still compressed, and every byte takes the path of the random values, which gave 87.

On that path a follower copies a batch into its shard's WAL records, the open write, the write's sectors, a block and the segment's write buffer.
The leader also copies it into each shard's messages, outbox and send queue. Each replica computes three CRCs for its disk, and each frame has two more.
The six writes are a WAL and a segment on each replica. The allocations are a frame or request and a block on each, and growing buffers.

## Changes

**1. The leader encodes a large batch once** (`largebatch`). [leader-compression](leader-compression.md) rejected encoding once, because blocks would be sent
besides the entries, and followers would have to flush at the leader's boundaries. Neither holds for a batch that fills a block by itself: its columnar
encoding is the entry, in messages and WALs, and later the block's payload. A follower's decoding, with the XXH3 check, is its verification.
One encoding and three decodings replace three of each and three LZ4 passes, and peers and WALs get a fifteenth of the bytes.

The offset is not known while the connection's goroutine encodes, so the encoding has two 64-bit slots, which the proposal fills (`columnar/draft.go`).
They are ordinary packed columns, so blocks need no new format. Splicing the bit stream was rejected without being built: the verified bytes would not be the stored ones.

| Batch, kB | 32 | 64 | 100 | 128 | 190 | 250 | 500, as in a block | 1,000 |
|---|---|---|---|---|---|---|---|---|
| Ratio of one encoded batch | 10.1 | 12.6 | 13.7 | 14.3 | 15.2 | 15.6 | 16.4 | 16.8 |

Stored bytes decide the time of a catch-up, so this starts at 224 KiB, where they grow by at most 7%. Above 500 kB they are unchanged.
Batches from 32 to 224 KiB gain nothing. Sending those as columns, and encoding them again for their blocks, would take about the same CPU time as today
and a thirteenth of the peer bytes. It was not built.

The encoding, about 0.8 ms for 250 kB, now precedes the replication, and followers decode in their shards at about 1 ms per MB.
**That costs a single producer throughput:** one connection to one group fell from 100–115 to 67–68 MB/s with one request in flight, and from 186–214 to 128–166 with five,
because its reader waits for the encodings. It was accepted, since a server has many producers, and a link of 1 Gbit/s carries at most 60 MB/s of raw batches to two followers.

**2. Batches that look random skip the columns** (`segment/incompressible.go`), and are copied straight into their block. The entropy test of
[block-compression](block-compression.md) is too coarse for that, because it also passes batches of one random record, where columns save 12%.
The new test counts equal pairs among 4,096 sampled bytes, and allows 5% more than chance:

| Data | Excess of pairs | Columns save | Stored |
|---|---|---|---|
| Random values, 500 per batch | −0.5 to 0% | 0.8% | raw |
| The same with 32 bytes of text in each | 2.6% | 1.8% | raw |
| With the load generator's stamp of 56 bytes | 12% | 5.6% | as columns |
| zstd batches of 250 records | 0.7 to 1.2% | Their headers | raw |
| zstd batches of 16 records | 7.5% | Their headers | as columns |
| LZ4 batches | 517% | | as columns |

So the load generator's random payload keeps its columns and its cost. The test misses large random values that repeat within a block, which columns stored once.

**3. Whole raw blocks go from the read buffer to the socket** (`segment/payloads.go`), after their CRC is verified there. `sendfile` would skip that check.
Large read, frame and upload buffers are no longer cleared (`buffers`), which had taken 14% of a replay. A replay allocates 1.1 times its bytes instead of 2.2 to 6.4.

**4. Small integers are formatted without a call.** Decoding rose from 995–1,045 to 1,108–1,120 MB/s on a warm core. The rest of its profile is flat.
Wrong guess: that `GOAMD64=v3` would still gain 20%. It gained 2% in decoding.

## Result

MB/s per server core, three alternating runs. The middle build has the shards, and none of these changes.

| Measure | 3c06bf10 | 144eb8e4 | 82e1d6a9 | Changes that apply | Goal, as a multiple of 3c06bf10 | Reached, by medians |
|---|---|---|---|---|---|---|
| Append JSON | 23, 25, 29 | 23, 24, 23 | 48, 52, 67 | 1, 4 | 2.4 | 2.1 |
| Append random values | 57, 56, 61 | 47, 43, 43 | 50, 45, 60 | 2, 3 | 2.3 | **0.9** |
| Append zstd batches | 159, 154, 184 | 145, 165, 192 | 183, 166, 222 | 2, 3 | 2.0 | 1.15 |
| Replay columns | 237, 239, 263 | 219, 221, 254 | 278, 274, 306 | 3, 4 | 1.6 | 1.16 |
| Replay random values | 184, 117, 196 | 123, 173, 384 | 446, 432, 583 | 2, 3 | 3.8 | 2.4 |

**Every goal is missed.** Change 1 by itself took JSON from 30 to 49, and change 2 random values from 32 to 51, in single runs on shared cores.
The rows for random values mix two regimes: 3c06bf10 [deferred its flush](deferred-flush.md) and wrote 3.5 times the input, whereas the last build kept up and wrote 6.2 times.
A replay after a deferral competes with the rewriting of the references.

## The remaining distance

- **JSON.** On a warm core, the leader's encoding with its verification runs at 320 MB/s and each follower's decoding at 1,100, which allows 200 MB/s per core.
  Those are now 69% of the profile. Followers could verify a hash of the encoding and decode only for a read, but the state machine and the cache hold plain batches.
- **Random values and zstd.** No function dominates: tmpfs takes 32%, copies 19%, CRCs 12% and sockets 11%. A disk with direct I/O has no such page costs, and was not measured.
  What remains is to pass a large batch by reference to vectored writes, for peers and the WAL, and to write it once. Reference blocks do not allow the latter cheaply:
  they pin whole WAL files that mix all groups, so retention and erasure need the rewrite that follows. Validating zstd batches by decompressing them takes another 19%.
- **Replay.** Decoding takes 51% for columns, so the goal needs a decoder about twice as fast. For raw blocks, the kernel's two copies take 42%, and the CRC 2%.

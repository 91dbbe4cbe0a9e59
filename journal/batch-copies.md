# Copies and passes over large batches

This continues [large-batches](large-batches.md), which missed all five goals. The goals are MB of values per server core: 100, 200 and 440 for appends of
JSON, random values and zstd batches, and 800 and 2,500 for replays of columnar and raw blocks.

## Method

Three nodes with 3 cores each and default settings, on tmpfs, with 48 groups. Six connections with five requests in flight saturate them with
pre-encoded batches of 250 values of 1,000 bytes, for 3 s after a warm-up. A replay reads 1.2 GB repeatedly without decoding it.
Three such clusters ran side by side on an otherwise idle VM with 32 vCPUs (AMD EPYC), so all its cores were busy. Builds alternated, three runs each.
The gains of single changes are from single runs on a shared VM, whose identical runs differ by a third.

## The limit

One thread on the idle VM, in ms of CPU time per MB, in pieces of 256 KiB:

| Pass | From memory | From the cache |
|---|---|---|
| Copy | 0.11 | 0.025 |
| CRC-32C | 0.13 | 0.043 |
| Loopback TCP: send; receive | 0.28 to 0.40; 0.16 to 0.31 | |
| tmpfs: write a new page, and later delete it | 0.56 to 0.60 | |
| tmpfs: overwrite; read | 0.18 to 0.22; 0.14 to 0.18 | |

Passes over each byte of a raw batch, summed over three replicas:

| Pass | Least | ea1ff983 | Now |
|---|---|---|---|
| Receives and sends | 3 and 2 | 3 and 2 | 3 and 2 |
| File writes | 3 | 6 | 6 |
| Copies for peers | 0 | 4 to 6 | 0 |
| Copies for the WAL | 0 | 6 to 12 | 6 to 9 |
| Copies for segments | 3, to align them | 6 | 3 |
| Checksums and hashes | 3 | 16 | 16 |
| Bytes allocated, measured | 3 | 6.0 to 7.5 | 3.6 to 5.0 |

Writing once thus needs 3.0 ms per MB, or 330 MB/s per core, and with a WAL 270. **Memory bandwidth is not the limit:** all copies in user space
were 11% of the profile, all CRCs 11%, and the kernel over half. A verified replay of raw blocks needs a read, a CRC and a send: 0.48 ms, or 2,100 MB/s per core.
**The goal of 2,500 is above that limit.** Kafka's `sendfile` makes neither copy, and verifies nothing.

## Changes

| Change | Gain by itself |
|---|---|
| 1. `fallocate` starts at the file's end. From offset 0, tmpfs visited up to 4,096 pages for each 512 KiB | For zstd batches, it fell from 17 to 9% of the profile; the rest allocates the pages. It was 23 to 26% for random values |
| 2. Entries from 64 KiB go to peers by reference, in vectored writes (`wire/shared.go`) | Their copies, 2% of the profile, are gone from the loop |
| 3. A raw block is assembled in the write buffer, where its CRC hits the cache (`segment/prepared_block.go`) | With 2, allocation fell from 7.0 to 3.9 times the input. 1 to 3 together: random 75 to 120, zstd 303 to 338 MB/s per core |
| 4. Large batches that are random but for a twelfth skip the columns | Not measured alone. The load generator's random payload now does, and takes 6% more space |
| 5. Large batches that their producer compressed skip the columns. zstd saved nothing on LZ4 or snappy output of any of seven data sets | LZ4 batches: 116 to 188 MB/s per core |
| 6. The leader encodes batches from 88 KiB, instead of 224 | JSON batches of 100 kB: 40 to 83 MB/s per core, and 0.57 instead of 1.08 bytes written per byte |
| 7. Columnar bytes count as a shard's work, so followers decode on several threads. The loop had been 86% busy | With 8: JSON from 586 to 744 MB/s, and from 100 to 112 per core |
| 8. A connection reads on while its batches are encoded (`appends/encoding_order.go`) | One connection, five in flight, one encoder: 196 to 226 MB/s. With two encoders, see below |
| 9. A cold read takes up to 1 MiB from a fast disk, and raw blocks skip the decoders' queue | Within the noise: 484 and 684 became 684 and 523 |
| 10. A retained WAL write of large records is not sorted | Its copy was 2.3% of the profile during a deferral |

Change 6 trades space for time. Compression ratios of one batch, by its size in kB; blocks of several batches hold about 490:

| Data | 32 | 60 | 100 | 128 | 230 | 490 |
|---|---|---|---|---|---|---|
| Generated telemetry | 9.6 | 11.6 | 12.6 | 13.4 | 14.6 | 15.5 |
| bus, JSON | 6.5 | 7.5 | 8.2 | 8.4 | 9.0 | 9.7 |
| car, JSON | 5.6 | 6.6 | 7.4 | 7.7 | 8.5 | 9.1 |
| obd, JSON | 22.6 | 32.9 | 41.9 | 45.7 | 54.2 | 63.0 |
| bus, protobuf | 4.3 | 4.7 | 5.0 | 5.1 | 5.4 | 7.6 |
| car, protobuf | 3.5 | 3.8 | 3.9 | 4.0 | 4.1 | 4.3 |
| obd, protobuf | 11.7 | 13.5 | 15.0 | 15.5 | 16.3 | 17.0 |

At 100 kB the stored bytes, and so a catch-up, grow by 10 to 52%, with a median of 23%. At 60 kB the median is 34%, so smaller batches keep the old path.
The earlier threshold is the parent of e187eae9.

In change 8, the first version kept the order per connection. `TestProducerKeepsItsOrderAcrossConnections` failed, so it is kept per group and producer.

## Result

MB/s per server core, with the range of three runs, or six for Kafka 4.4 without fsync. The new build is 1127acc4, which includes the AVX2 encoder.

| Measure | 3c06bf10 | Now | Ratio of medians | Goal, and as a ratio | Kafka |
|---|---|---|---|---|---|
| Append JSON | 34, 34, 34 | **99, 101, 104** | 3.0 | 100; 2.4 | 61 to 90 |
| Append random values | 42, 58, 60 | 97, 98, 102 | 1.7 | **200; 2.3: missed** | 60 to 85 |
| Append zstd batches | 147, 241, 252 | 269, 274, 281 | 1.14 | **440; 2.0: missed** | 99 to 126 |
| Replay columns | 360, 372, 387 | 414, 440, 452 | 1.2 | **800; 1.6: missed** | 1,659 to 2,176 |
| Replay random values | 584, 596, 615 | 744, 803, 803 | 1.35 | **2,500; 3.8: missed** | 1,644 to 1,965 |
| Append JSON in batches of 100 kB | 33, 37, 37 | 84, 85, 88 | 2.3 | | 35 to 44 |
| Append LZ4 batches | 132, 145, 156 | 247, 248, 251 | 1.7 | | 111 to 136 |
| One connection, five in flight, MB/s | 258, 260, 289 | 400, 404, 427 | 1.55 | | |
| One connection, one in flight, MB/s | 112, 148, 180 | 105, 117, 125 | **0.8** | | |

The first run of 3c06bf10 had refusals during leader changes. **Kafka's append figures are less than half of those in the earlier study,** which had
Java producers with many partitions per request. Here it had 17 s of warm-up and six connections, on each of which it handles one request at a time.
Do not read them as Kafka's best.

One run of `bench/compare.sh --nodes 3 --cores 0 --groups 500 --cells bulk --duration 5s --data-dir /dev/shm`, on 16 exclusive cores of the shared VM,
agrees with that. It sends 150 MB/s of JSON beside a tailing consumer, so the fixed costs of a node weigh more. Kafka had 20 s of warm-up, and pacelog 5. Every record was verified.

| MB/s per server core | 3c06bf10 | Now | Kafka |
|---|---|---|---|
| Append | 35 | 66 | 67 |
| Replay | 380 | 522 | 2,128 |

## What failed

**Formatting numbers column by column,** into slots that the document loop then copies, first measured 1,320 against 990 MB/s. Alternating runs showed no gain
(1,150 to 1,360 against 1,310 to 1,350): the first pair had measured the host's other load. It was dropped. The decoder is bound by its count of instructions.

**Capping every cold response** at half of the read-ahead memory slowed the catalog's reader; see [read-ahead](read-ahead.md#many-groups-and-little-memory).

## What stands in the way

| Row | Profile | What would remove it |
|---|---|---|
| Random values: 10 ms per MB, 3.4 times the limit | tmpfs 41%, CRCs 12%, sockets 10%, copies 6% | tmpfs spends its time on pages, which direct I/O does not. A saturated node also takes that time for a congested disk, [defers its flush](deferred-flush.md), and so allocates pages for both the WAL and the segments. Without any copy or CRC in user space, it would reach about 120 |
| zstd batches | Decompressing them to validate their records 26%, tmpfs 18%, sockets 8% | Nothing, while every record is validated |
| Raw replay: 1.25 ms per MB, 2.6 times the limit | Sending 38%, reading 22%, CRC 6%, waking threads 11% | `vmsplice` would save the send's copy. The buffer could then be reused only once the peer has read it, which a server cannot observe |
| Columnar replay | Decoding about half, sending 20% | Without any decoding it would reach the raw replay's 800 |
| One request in flight | The encoding, its verification and the follower's decoding precede the answer | Sending the batch raw, which takes longer on any link below about 5 Gbit/s (computed) |

**Writing once was not built.** A batch could go straight to its segment, but that needs a sync per group and commit, and a way to truncate uncommitted
blocks. It would save the WAL's overwrite, copies and CRCs: about a fifth of the profile. Where the disk is the limit, a deferred flush already writes once.
The WAL's last copy cannot be a vectored write, because each of its sectors starts with a header.

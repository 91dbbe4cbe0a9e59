# Columnar blocks

## Problem

A returning node's disk is nearly saturated during catch-up, and blocks travel as stored, so only fewer bytes make it faster.
With zstd, higher levels, larger blocks and dictionaries each gained at most 16%. zstd pays for every number as digits, and for
every batch's CRC, offset and sequence. Random 1,000-byte values took 1.07 times their payload.

## Data

All figures are against `3d63ece`, which has zstd on 128 KiB blocks.

| Name | Source |
|---|---|
| generator | The load generator's telemetry, 1,000 bytes, 20 keys |
| bus | Vehicle positions of Helsinki Region Transport: 337 bytes as JSON, 1,460 keys |
| car | Tracks of the enviroCar contributors and 52°North: 960 bytes, full-precision doubles, members in varying order |
| obd | Marc Weber's Automotive OBD-II Dataset, Karlsruhe Institute of Technology: 384 bytes |
| twitter, citm, fhir | The elements of three test files of Go's `encoding/json`; fhir is indented |
| go list, dpkg | The output of `go list -json std cmd`, and a Debian package database as JSON |
| orders, logs, maps, base64, nested | Generated for this study: UUIDs, optional members and arrays; log lines; IDs as member names; random base64; nested and packed protobuf |

The real streams were also converted to protobuf. The design was written with the first four in view. The others were first run
after the codec existed; nested then led to changes in the recognition of packed fields.

## Design

The schema is a graph of fields, whose edges are the literal bytes between values (`columnar/schema.go`). One template per record
shape was rejected without being built: k optional members make 2^k templates, but only about 2k edges. Every field has a fallback
edge that takes the rest of the value as a string, so the encoder never backtracks and the decoder knows neither JSON nor protobuf.

The decoder computes each batch's CRC, which would make a wrong output look valid. So the encoder decodes every block and
compares it with the source, and the block carries an XXH3 of the source. That is not a CRC-32C, because the data embeds CRC-32Cs
of itself, and the two could cancel. A failed comparison or a panic in the encoder falls back to zstd and logs an error.

## Size

Key and value bytes ÷ block bytes, with one record per batch from 20 idempotent producers, in 512 KiB blocks unless stated:

| Variant | generator | bus | car | obd | bus, protobuf | car, protobuf | obd, protobuf | orders |
|---|---|---|---|---|---|---|---|---|
| zstd | 5.7 | 3.9 | 4.2 | 8.3 | 2.1 | 2.8 | 2.2 | 3.7 |
| **Columns** | **16.9** | **9.0** | **8.9** | **50.4** | **5.8** | **4.0** | **12.5** | **9.6** |
| 256 KiB | 15.6 | 8.4 | 8.3 | 43.6 | 4.9 | 4.0 | 11.8 | 7.8 |
| 128 KiB | 13.7 | 7.7 | 7.4 | 34.9 | 4.5 | 3.8 | 10.7 | 6.4 |
| 16 KiB | 6.2 | 4.6 | 4.2 | 10.1 | 3.1 | 2.8 | 5.0 | 3.5 |
| Headers only, values as strings | 6.8 | 5.5 | 5.0 | 16.1 | 2.8 | 3.2 | 4.5 | 6.0 |
| No prediction from the same key | 13.8 | 8.9 | 8.5 | 28.5 | 5.4 | 3.7 | 6.6 | 9.4 |
| Bit packing only, no tANS | 16.2 | 6.6 | 7.8 | 25.7 | 4.2 | 3.4 | 5.6 | 8.9 |
| No patterns for identifiers | 15.2 | 8.6 | 8.7 | 51.0 | 5.6 | 4.0 | 12.6 | 8.6 |
| Floats as bits, never as decimals | 16.9 | 9.0 | 8.9 | 50.4 | 4.7 | 4.0 | 9.9 | 9.6 |
| No dictionary of numbers | 16.9 | 9.0 | 8.4 | 50.4 | 5.6 | 3.9 | 12.5 | 9.3 |

Other data, as zstd's bytes ÷ these: logs 2.5, fhir 1.9, nested 1.9, citm 1.8, twitter 1.4, go list 1.4, dpkg 1.3, maps 1.3, base64 1.02.
With 16 records per batch zstd does better, and the gain was 2.8 for the generator and 0.97 for base64. At 16 KiB, zstd was up to 11% smaller
on string-heavy data, so below 32 KiB both are tried.

Bytes per record on one node with 100 groups at 150 appends/s each, for 14 to 28 s, single runs. Stored includes padding and
each file's header slots. Written adds the two header pages of every sync.

| Payload | Stored, before and after | Gain | Written, before and after | Gain |
|---|---|---|---|---|
| generator | 191.8, 69.4 | 2.76 | 215.0, 93.2 | 2.31 |
| bus | 94.6, 48.8 | 1.94 | 112.6, 66.6 | 1.69 |
| car | 252.6, 124.8 | 2.02 | 279.3, 148.4 | 1.88 |
| obd | 55.2, 16.9 | 3.27 | 73.0, 34.3 | 2.13 |
| **Real JSON, geometric mean** | | **2.34** | | 1.89 |
| bus, protobuf | 98.8, 48.9 | 2.02 | 116.4, 66.4 | 1.75 |
| car, protobuf | 135.0, 99.5 | 1.36 | 154.0, 118.2 | 1.30 |
| obd, protobuf | 45.8, 16.2 | 2.83 | 63.0, 33.3 | 1.89 |
| **Real protobuf, geometric mean** | | **1.98** | | 1.63 |
| Random, 1,000 bytes, of which 56 are a compressible stamp | 1,105, 968 | 1.14 | 1,131, 994 | 1.14 |
| generator at 5 appends/s per group, 45 s | 322, 196 | 1.64 | 612, 465 | 1.32 |

Each sync costs a group two header pages and a padded, short block, whatever the codec. Rarer syncs would need a longer WAL, whose
replay delays a restart. Writing one header page would let one damaged page lose the last sync. Neither was built.

## CPU

One core of a shared AMD EPYC VM, best of 40 rounds. Speeds varied by up to 1.5 times between runs. Encoding includes verification.

| MB/s of batches | generator | bus | car | obd | bus, protobuf | car, protobuf | obd, protobuf | random |
|---|---|---|---|---|---|---|---|---|
| Encode, zstd | 390 | 227 | 290 | 473 | 201 | 235 | 336 | 11,400 (a copy) |
| Encode, columns | 417 | 99 | 236 | 307 | 107 | 137 | 209 | 1,470 |
| Added µs per record | −0.2 | 2.4 | 0.8 | 0.5 | 1.2 | 1.3 | 0.3 | 0.6 |
| Decode, zstd | 1,439 | 825 | 1,370 | 1,358 | 1,068 | 1,596 | 1,556 | 24,200 |
| Decode, columns | 1,185 | 353 | 629 | 753 | 364 | 484 | 550 | 2,545 |

The cost is per value, and zstd's per unmatched byte, so large documents of repeated strings are the worst case: twitter, citm, fhir
and go list encode at 110 to 280 MB/s, 2.5 to 4.8 times slower than zstd. They keep their columns, because bytes limit catch-up.

In profiles of a node at 15,000 appends/s, encoding and segment writes took this share of the CPU, without and with columns:
generator 16.2 and 15.3%, obd as protobuf 5.4 and 5.7%, bus 10.8 and 13.6%, car 17.3 and 22.2%, random 4.3 and 9.7%. For random values,
40% of the encoding is copying. The goal of no added CPU is met for the generator only.

What helped: converting eight digits per 64-bit word, comparing literals as masked words, folding constant strings into the
literals, and protobuf strings as one step instead of a nested document. Together they took car from 2.3 to about 1.4 times zstd's time,
and car as protobuf from 4.7 to about 1.8; they were not timed singly. The profile is now flat. `GOAMD64=v3` gained up to 20%, and was not adopted.

Wrong guesses:

- That ISO timestamps need their own kind for size. Patterns alone come within 0.4%. The kind stays because it is one value instead of seven.
- That bytes without control characters are text. Packed floats often are such bytes, so text must also be valid UTF-8.
- That larger blocks affect only reads. Compaction points were boundaries of flushed blocks, so retaining 32 KiB compacted
  nothing. They can now lie inside a block or in memory. Retention and lookups by age still work in whole blocks.
- That validating the rest of a protobuf message for each new edge is harmless. It is quadratic, so only 16 fields are inspected.

## Reads

A flush of 496 KiB becomes one block, unless its estimated size passes 192 KiB; random values therefore keep 128 KiB blocks.
A random read of one JSON record takes 1.5 ms instead of 0.8, and reads 35 KB instead of 66. For random values it stays at 0.6 ms.

Decoding first ran inside the disk job. The I/O scheduler took that time for the disk's, and admitted few reads at once. It now runs
after the job, with the blocks of one read in parallel. Replay of telemetry in MB/s on an 8-core VM that also ran the consumer, single runs:

| Consumer | Groups | `3d63ece` | Decoded in the disk job | Decoded after it |
|---|---|---|---|---|
| One connection per group, parses batch headers only; five passes | 1 | 630 to 690 | 500 to 690 | 840 to 900 |
| | 30 | 1,620 to 2,410 | | 1,430 to 1,790 |
| | 100 | 650 to 1,810 | 380 to 1,060 | 820 to 1,430 |
| `pacelog bench`, one connection | 1 | 556 | 423 | 676 |
| | 30 | 787 | | 580 |
| | 100, of 3 MB each | 400 | 283 | 423 |

A reader that takes less than a block finds it decoded in the read cache. If the cache has evicted it, a 64 KiB read decodes the whole
block again, which gave 65 MB/s.

# Block compression

From format 3 on, most blocks are [columnar](columnar-blocks.md), and use this codec for their text.

## Problem

The returning node's disk and link limit catch-up, and blocks travel as stored, so the compression ratio
divides the catch-up time for telemetry. Every replica also compresses its own live data, so CPU per byte is
paid three times per append. With random values, compression must cost nothing.

## Measurements

16 MiB of the load generator's records (1,000-byte values, 20 skewed keys, one record per idempotent batch,
headers included), one core of a shared 32-vCPU AMD EPYC VM with a load average near 15, best of five rounds,
from a throwaway program. `BenchmarkEncodeBlocks` measures the chosen path on a simpler JSON generator.

| Telemetry JSON | Block | Ratio | Encode MB/s | Decode MB/s |
|---|---|---|---|---|
| zstd fastest | 16 KiB | 4.91 | 220 | 724 |
| zstd fastest | 64 KiB | 6.21 | 292 | 1,058 |
| **zstd fastest** | **128 KiB** | **6.51** | **324** | **1,146** |
| zstd fastest | 256 KiB | 6.64 | 299 | 1,160 |
| zstd default | 128 KiB | 6.44 | 139 | 1,195 |
| zstd better | 128 KiB | 6.70 | 77 | 1,288 |
| zstd fastest, no literal entropy coding | 128 KiB | 4.95 | 526 | 2,089 |
| S2 | 128 KiB | 3.75 | 822 | 1,831 |
| S2 better | 128 KiB | 4.00 | 442 | 1,625 |
| LZ4 | 128 KiB | 3.75 | 767 | 5,446 |

| Random values, 128 KiB | Ratio | Encode MB/s |
|---|---|---|
| zstd fastest | 1.06 | 425 |
| S2 | 1.07 | 1,687 |
| LZ4 | 1.07 | 1,108 |
| **Entropy sample, then raw** | 1.00 | about 9,000 (14 µs per block) |

## Decision

zstd at its fastest level, on 128 KiB blocks. The default level is worse on both counts for this data. LZ4
and S2 use 40% of the CPU but leave 74% more bytes to move. At 15 MB/s of replicated appends per node, zstd
takes about 5% of a core. 256 KiB blocks gain 2% and double what a trim must re-encode. A write is split into
equal blocks, because a short last block compresses like the 16 KiB row.

Wrong guess: that zstd gives up on random data quickly enough to need no check. Batch headers and keys repeat
every kilobyte, so it keeps finding matches and runs hardly faster than on JSON. The encoder is therefore
skipped when about 1,000 evenly spaced bytes have more than 7.2 bits of entropy each. Over both payloads and
sizes from 1,100 bytes to 140 KB, that test classified all of about 41,000 blocks correctly.

The check gives up the 6% that zstd saves on random values, to avoid 2.4 ms of CPU per MB on every replica. It
also misses high-entropy values that repeat within a block. A result that saves less than an eighth is stored
raw, so that readers do not pay for it.

Not tried: trained dictionaries, which would help the small blocks of quiet groups but must be replicated with
them.

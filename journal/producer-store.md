# Producers on disk

## Problem

The producer table was one map per replica, encoded whole into every WAL base and checkpoint.

- Expiry forgot a producer, so a later retry was written twice.
- 3,842 short-lived clients that each wrote to 115 groups filled a node's 128 MiB, which blocked every new producer until
  the first expired, 7 days later.
- A table of 100,000 took 20 to 44 ms to encode and 76 to 110 ms to decode, on the loop.

## Decision

The table stays replicated state, but small. A log entry evicts its oldest producers to sorted files. The leader reads
a file when such a producer returns, and logs the whole state in a restore entry before the append. Evictions are
numbered, and each file covers a range of numbers, so missing state is a gap exactly like missing records.

| Option | Why not (reasoned, not built) |
|---|---|
| Each replica evicts by itself; partial states are merged on read | No restore entries, but every rule about sequences (reuse, skips, group counts) needs a matching merge rule |
| Followers read the disk when they apply | Applying would block the loop, and a replica with a gap could not apply |
| Snapshot the whole table off the loop | Memory stays at 304 B per producer: 15 GB for 50 million |
| An embedded LSM library | Its goroutines and I/O escape the simulator and the I/O scheduler, and it has no notion of a gap |
| Discard the local files at a checkpoint | Destroys one of the majority's copies. Files and unwritten evictions are kept, as records are |
| A block index per file | Hash order predicts the block: 2.1 reads per lookup over all files, without memory |

Records of one producer are ordered by recovery generation and last offset. The first draft used the eviction number
alone. That is wrong after a recovery from a damaged WAL, whose table can be older than the files; such a recovery now
evicts the whole table and lets the order decide.

## Measurements

One run each on a shared, loaded 32-core machine, so the times are upper bounds.

| `BenchmarkNode`, 100 replicas | 2 million producers | 50 million |
|---|---|---|
| Live heap, nearly all Bloom filters | 2.6 MiB | 61 MiB |
| Disk per producer, with a 30-byte state | 53 B | 54 B |
| Write amplification | 3.6 | 7.4 |
| Block reads for a known producer; for a new one | 1.3; 0.08 | 2.1; 0.11 |
| Time for a known producer | 0.14 ms | 0.28 ms |

The largest table, 4,096 producers with 5 appends each, takes 1.8 ms to encode and 4.3 ms to decode
(`BenchmarkFullTable`).

The worst case is one group with 40,000 uniformly active producers, so that about nine appends in ten need the disk.
Three local nodes, `pacelog bench --rate 5000 --record-bytes 200 --keys 40000 --producers 40000 --clients 200 --skew 0`,
in alternating runs of 30 s:

| Build | p50, ms | p99, ms |
|---|---|---|
| 3d63ece, all producers in memory | 1.3 / 1.8 / 1.3 | 7.5 / 15.0 / 2.6 |
| With the store | 1.8 / 1.7 / 1.8 | 4.4 / 4.7 / 5.0 |

## What failed

- Lookups beyond the 64 that run at once were first left for their callers to repeat, which held appends do one at a
  time. One run of the worst case then had a p99 of 61 ms around a 55 ms stall. They are queued now. The host was also
  busier in that run, so the queue's own gain is not isolated.
- A read that fails with EIO was first treated as damage. The simulator's transient errors then deleted intact files in
  4 of 600 seeds. Only a wrong checksum, a short file or a missing one is damage now.
- With a 1 s expiry, the simulator's new retries of finished appends found duplicates in runs that had not finalized the
  upgrade. That is the old behaviour, so those runs keep the default expiry.
- Evictions were first given the gap rules of records, but they outlive retention. Seed 14328 at e14eebe left one on a
  single replica of three. The second copy was an entry in the WAL of a node that lost power before it saved the commit
  index. During its absence the log start passed that term, so the leader's checkpoint no longer listed the term, and
  the node discarded the entry as unverifiable. A group that has evicted producers now keeps all term starts, as a
  group whose log start stays 0 always did. Not built: keeping the last N terms only makes the loss rarer; holding
  retention until a majority is complete could keep a disk full; a logged bound for trimming needs a new entry and a
  new field in each acknowledgement.

## Costs

- A group with more active producers than its table holds pays a read on the leader and a restore entry for many
  appends.
- A transfer copies whole files, so a short absence can cost a large merged file. It is paced by the disks' schedulers
  and 256 KiB in flight per node, not by the catch-up pacer.

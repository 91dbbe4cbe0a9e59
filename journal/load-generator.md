# The load generator as the bottleneck

Runs use the comparison's layout on 32 vCPUs: 4 cores per node and 8 for the generator.

## Problem

One group at 100,000 appends/s had a p99 of 64 to 274 ms, against 27 to 69 ms in 0.1.0. **Wrong guess:** a regression in the server's
cycles or its admission. In a profiled run the client saw 848 ms, while the leader's own histogram had nothing above 40 ms, its share was
unlimited, and it used 2.6 of 4 cores. The Kafka driver had one mutex per partition, for which 1,000 readers competed with the few
generators. Each append also woke a writer and a reader goroutine. Why 0.1.0 suffered less from this was not found.

## Changes

| Change | Gain | Kept |
|---|---|---|
| `GOGC=1000` in `pacelog bench` and the comparison | Not measured by itself; the 848 ms already had it | yes |
| A mutex per producer (63ff4fc); readers on an event loop, direct writes (4ba82ac). Not measured apart | Same server, one run: 848 to 28 ms | yes |
| Writes on at most a third of the cores, so that a late generator's requests share them (e82c563) | 30 µs per append at 250,000/s before, 25 µs at 300,000/s after; not compared at one rate | yes |
| Two write slots instead of three | 0.3 cores less; p99 at 250,000/s 47 / 46 / 34 ms against 42 / 32 / 37 | no |
| No collection below 4 GiB (fff4e65) | At 30,000/s, p99 from 5.1 / 4.8 / 4.8 to 4.7 / 4.3 / 4.3 ms, and p99.9 from 12 to 15 down to 6 to 8 ms | only in the comparison: too much memory for a CLI. [Now 8 GiB](#one-collection-at-the-racks-restart) |
| Reusing the decoded Fetch response | None: kmsg clears the topics, so their partitions are allocated again | no |

**A regression.** The first version was tested only with thousands of connections. With 100,000 appends/s on four, one goroutine read all
responses and made a system call for each request that they released: p50 30 ms, p99 150 ms. Busy connections now leave the loop (993988e).
The lab's scenarios, shortened, with the same server and alternating generators:

| Worst window's p99, ms | Old generator | New generator |
|---|---|---|
| `one-hot-group-at-start` | 46 / 24 / 33 | 35 / 38 / 23 |
| `flood-connections`, emulated limits, the other groups | 27 / 28 / 27 | 27 / 27 / 28 |
| The same with kernel limits | 36 / 29 / 27 | 31 / 103 / 24 |

The 103 ms is not explained. That run had 40% more refusals, so the flood's retries may have filled the leader's link; the old mutex paced them.

## One collection at the rack's restart

After fff4e65, one of the first five seconds of the comparison's catch-up had a p99 of 37 to 53 ms in five of six runs, and it was published as a missed goal.
**Wrong guesses:** preallocated segments, the pacer, the 20 ms retransmission timeout, the WAL bypass and the confirmation of Metadata.

The sixth run had the same peak one second *before* the restart, so the peak followed the start of the load and not the catch-up. The generator allocates about
48 MiB/s, which reaches the limit of 4 GiB after 78 s, and the rack restarts after 75 s. As a test, `--warm-up 20s` moved the restart to 85 s, and two limits ran
in turn with the same server and `GODEBUG=gctrace=1`:

| Generator's limit | Collection, s after the start of the load | Its mark phase, ms | p99 of that second, ms | Worst second of the catch-up, ms | Its 5 s p99, ms |
|---|---|---|---|---|---|
| 4 GiB (cadf82c) | 77.5 / 81.7 / 77.7 | 52 / 50 / 40 | 46 / 45 / 33 | 8.0 / 10.9 / 7.9 | 7.0 / 7.6 / 6.8 |
| **8 GiB** (4a11f49) | none | | | 9.2 / 8.3 / 8.6 | 8.3 / 7.2 / 6.9 |

Apart from the kill and the catch-up, no other second of the six runs was above 9 ms. The trace of the first:

```
gc 2 @78.697s 0%: 0.96+52+0.40 ms clock, 7.7+234/101/14+3.2 ms cpu, 3769->3770->61 MB, 3757 MB goal, 7 MB stacks, 0 MB globals, 8 P
```

The heap is above its goal when the cycle starts, so the goroutines that allocate must assist: 234 ms of CPU in 52 ms, on 8 cores.

The limit is now `--generator-mib`, and a result notes every collection under load. A forced collection during the downtime was rejected on paper: it needs less
memory, but leaves the same peak in the plots. The limit does not decide the rate search, where the collection came after 25 s, past the first failed step:
250 / 300 / 250 thousand appends/s with 4 GiB, and 250 / 250 / 250 with 8.

## Fairness

The driver of Dragonboat and the floor program got the same connections; that of NATS did not. The floor program's p99 at 30,000/s was 3.8 to
5.7 ms on uncontended VMs in this round, against 2.9 to 3.2 ms before, which flatters pacelog's ratio. No cause was found. On one machine, the old
generator gave it 2.5 / 2.6 ms and the new one 3.0 / 2.5 ms. With `GOGC=2000` in the floor program it had 4.2 / 4.5 ms, and 4.7 / 3.9 ms without.

## Payload files

Compression has to be measured on real records, and the three streams at hand (bus positions, car tracks, OBD-II readings) have only 2,375 to 24,000
each. Two things would falsify such a measurement: records that repeat within a group, and the verifier's stamp.

Compressed bytes per record, for keys and values in 64 KiB blocks under zstd's default level, one pass over each file:

| Identity | bus JSON | bus protobuf | car JSON | car protobuf | OBD JSON | OBD protobuf |
|---|---|---|---|---|---|---|
| None | 67.9 | 71.5 | 202.9 | 107.1 | 28.0 | 18.8 |
| A constant 4-byte key prefix (chosen) | 68.1 | 72.1 | 204.1 | 107.1 | 28.1 | 18.9 |
| The prefix and a repetition number (`repeat_file`) | 68.9 | 72.7 | 204.9 | 107.4 | 28.4 | 19.2 |
| The prefix and a counter in each value | 71.1 | 75.7 | 206.8 | 109.5 | 31.2 | 22.3 |
| The prefix and the stamp of generated payloads | 84.3 | 90.8 | 222.2 | 130.2 | 45.3 | 38.4 |

The stamp would double the smallest stream, and even a counter adds 19%. But a group that receives each distinct value once needs
no identifier: the value gives the position in the file, and the position selects a stamp that stays in the generator's memory. That
costs 16 bytes per record sent, and compares the whole value instead of a checksum. The key prefix remains because another run's records
would otherwise compact this run's. Only the chosen design was built; the last two rows were computed on the files.

The file's keys do not select producers, since 1,460 keys in each of 200 groups would need 292,000 of them. So several producers
write one key, and the verifier judges compaction by offsets instead of sequences.

A group that exhausts the file stops the run. Wrapping silently would keep blocks honest, but a dictionary trained on the group's earlier
records would already contain the later ones. Groups still share records with each other, from evenly spaced starts.

Generated telemetry is valid JSON at every size, and keeps its stamp so that results stay comparable with earlier ones. On the files above
that stamp costs 16 to 23 compressed bytes.

## 300,000 appends/s on 10,000 connections

At 280,000/s on 8 exclusive cores, the generator took 25 µs per append. About 9 of those are the kernel's, which on loopback also receives for the server. The others were mostly first touches of a connection's state.
Single runs on a busy host; the changes within a row were not measured apart.

| Change | Gain |
|---|---|
| Cycles of up to 1 ms for sending and reading, by the rate; one reading loop per two cores; a sweep that locks only streams with a timeout due; direct writes without a copy; fetched batches without allocation | 25.0 to 22.4 µs |
| Telemetry from a table of digits, with the same bytes | 1,316 to 846 ns alone; it is part of the row above |
| Readers without a stack or buffer per connection, acknowledgements without allocation, a prefetch of the stream | Reading 8.3 to 5.7 µs at 60,000/s on 2 cores, and the p50 from 20 to 10 ms |

**Wrong guess:** that one loop with cycles would do. It became pipelined, and then slept in a system call that held one of two processors: the p50 rose from 20 to 35 ms.

On a machine whose 32 vCPUs are all busy, it still takes 25 to 28 µs. Eight cores then carry 250,000/s, and are saturated at 300,000/s.
Its cycles add up to 2 ms of latency from 250,000/s on, and 0.15 ms up to 37,000/s.

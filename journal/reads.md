# Reads that were wrong or stalled

Four faults, each found by a directed script against the binary. No random test reached them: the simulator gave all
records of a batch one timestamp, compressed nothing, never asked for the largest timestamp, and accepted any read that
advanced.

## The largest timestamp

The lookup took the maximum from headers and then searched for a record that had it. After DeleteRecords inside a batch,
the header's maximum can belong to a deleted record, and nothing was found. The same flaw was in the summary of a file that
starts inside a batch, and a flush between the two passes could raise the maximum above everything searched.

Correcting the summaries would have left existing files wrong. Now one search (`segment.TimestampSearch`) serves memory
and segments in one pass, and uses every stored maximum only as an upper bound. It visits files, spans and batches in
descending order of that bound, so it usually reads one span.

## A log whose last batch was compacted away

A fetch there got a batch without records, at once. KafkaJS and kafka-go do not advance past one: they used 19 to 28% of a
core, and missed new records until those reached a segment, because a read from segments did not continue in memory.

| Option | Result |
|---|---|
| Never purge the last tombstone, which is the effect of Kafka's active segment | A deleted key stays on disk in a quiet group, and logs that are already purged stay broken |
| Return nothing | The Java consumer never reaches the log end, which Kafka Streams and Connect wait for |
| A control batch | kafka-go's reader does not filter control records |
| Continue from the end of the emptied range, and wait there as at the log end | Chosen. Nine clients pass |

The first three were rejected from the clients' behaviour and source, and not built. kafka-go sets its position to 1 if an
empty batch arrives before its deadline, so the wait is 5 ms longer than requested. HTTP and internal readers advance by
the next offset, and do not wait.

## Batches that grew in compaction

A batch that lost a record was stored uncompressed: 45 KB became 5.5 MB. It is now compressed again in the client's codec.
That alone bounds nothing, because the client's compressor may be the stronger one: without one of its 2,000 records, a
gzip batch of 22,228 bytes from librdkafka grew. Such a batch is split in halves (there, 11,527 and 11,619 bytes) until each
is within the original size. The bound is the original size and not `max.message.bytes`, so that the result does not
depend on when a replica learns of a setting. A single record cannot be split, and may grow.

Replicas that compact in different steps may now store different bytes for the same records. `cluster verify` compares
records, and the digest does not cover compacted blocks.

A wrong guess: a failing test looked like invalid snappy from the library's xerial encoder. The framing had made a batch
of three records grow, so it was split. Batches up to 1 KiB are no longer split.

## Discarded errors

`errcheck` with `check-blank` and `nilerr` reported 166 sites in the packages of the binary. A search of the syntax tree
added the branches that test an error and never use it. Nearly all close a socket, print, or retry. These mattered:

| Site | Effect | Now |
|---|---|---|
| `consume --json` | A year above 9999 failed to encode; the record was dropped, with exit code 0 | `time` is null, `timestamp_ms` is always given, and errors end the command |
| Admin responses | A value that JSON cannot hold gave status 200 and no body | An error response |
| Listing quarantined stores | An I/O error looked like an empty directory, which was then deleted, with the only copy of any forgotten group | Nothing is deleted |
| Reading copies for `group recover` | An I/O error silently shortened or hid a copy, also after the operator had confirmed the plan | The plan names the error, and a source that is shorter than planned is refused |

## A repair between the chunks of a fetch

Replicas split a compacted batch differently. If a repair replaced a block between two chunks of one read, the second began with
a batch that covered records of the first. `TestRepairBetweenChunksRepeatsNoRecord` showed it. Ending the read at any change of the
store would miss the runs within one chunk, so each batch is cut at the end of its predecessor instead.

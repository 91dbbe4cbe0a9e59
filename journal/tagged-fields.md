# Tagged fields in cluster version 5

## Problem

Fixes during 0.4.0 had to stay readable by its earlier builds, so they hid state in impossible values: 2^62 added to a time, an
empty range at a negative offset, a window of length 0, a reserved checksum, seven marker bytes, and 256 skipped replica IDs.
Sequence bounds fitted nowhere but the local WAL, so a leader that had evicted a producer or installed a checkpoint answered
a valid retry with 409 `sequence_too_old`. Shards and transactions need more state.

## Options

| Option | Why not |
|---|---|
| Protocol Buffers for the whole state | A second encoder for everything, beside the old decoders that must stay |
| A bit in each tag that permits skipping it | No stored field can be skipped: replicas would differ. The cluster version already keeps such a reader away |
| Choose the decoder by the group's version | A salvaged WAL may lack the version entry, and producer files outlast it |
| Keep the fixed part, and append tag, length and bytes | Chosen. Every record decodes without knowing its version |

A membership lies in the middle of messages and has no length, so a flag in its last byte announces its fields.
The retention entry's old tail could not be told from a field, so it got a new kind. In memory a floor is still the check
`0xf100`: a flag would add 40 bytes to each producer's 304, and a 64-bit fingerprint equals it with probability 2^-64.

## Sequence bounds as replicated state

Writing the bounds into checkpoints was not enough.

- Whether a new group count keeps them depended on each replica's own catalog. The leader now puts its answer into the entry.
- Replicas have different bounds at version 4, so the entry of version 5 discards them. An append that is unanswered during
  both a growth and `finalize-upgrade` can still get the 409, which means an unknown outcome.
- A growth while a producer is evicted replaces its last bound, so the evicted record includes that one too.
- A producer file cannot be changed when the bounds become invalid. The record names the entry that last discarded them, and
  its bounds count only while the state names the same one. A counter would repeat after a recovery.
- A recovery used to drop the bounds because no checkpoint held them. It now does so explicitly, since a salvage may skip appends.

**Tests:** `internal/replica/tagged_fields_test.go`.

# Forwarded HTTP records delayed Raft's messages

## How it showed

Models that had not written the code found it, testing overload and the clients. Forwarded appends of 1 MB on 100 Mbit/s links caused five
elections a minute. 200 forwarded tails delayed other topics' commits by up to 0.9 s.

## Cause

Both used the live lane, where up to 32 MiB queued ahead of acknowledgements. A read's lane depended on the requested size, but its first
batch is returned whole.

## Fix

Reads use the bulk lane, as do appends past 256 KiB in flight per node. That alone ended the elections, but filled the lane: 1,699 appends
in a minute got 503. Unanswered appends are therefore limited to 4 MiB per group and 12 MiB per peer, and the rest wait or get 429; 23 then
got 503. A reply that the full bulk lane drops is answered on the live lane, so that its caller need not wait for a timeout.

Forwarded reads and large appends now share a connection with backfill, and a node forwards at most 4 MiB per commit latency to one group.

## Tests

`TestLargeForwardedRecordsAvoidTheLiveLane`, `TestUnansweredForwardedAppendsAreBounded`, `TestCallIsAnsweredWhileTheBulkLaneIsFull`

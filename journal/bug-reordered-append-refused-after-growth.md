# A new HTTP append was refused as too old after a topic grew

## How it showed

A model that had not written the code, testing the clients, found it. A producer with several keys had one append open per partition.
Sequence 12 reached the old partition before 11 reached the new one, and 11 got 409 for good.

## Cause

A group saves each producer's last append when it commits a group count. It did so only at the first request for a moved key, so that append
could be a later one.

## Fix

A group commits the count when the topic grows, and at the latest before it takes an append whose key was mapped with it.

One case is open. A group keeps only the append before the latest count, so the refusal returns if the topic grows again while sequence 11
is unanswered. Accepting any sequence that the last five lack would also write a key's skipped sequences out of order. A fix needs one saved
append per count in checkpoints and producer files, and was not tried.

## Tests

`TestAppendsToTwoPartitionsMayBeReorderedAfterGrowth`; `TestAppendsToTwoPartitionsMayBeReorderedAcrossASecondGrowth` is an expected failure.

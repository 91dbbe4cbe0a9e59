# A new HTTP append was refused as too old after a topic grew

## How it showed

A model that had not written the code, testing the clients, found it. A producer with several keys had one append open per partition.
Sequence 12 reached the old partition before 11 reached the new one, and 11 got 409 for good.

## Cause

A group saves each producer's last append when it commits a group count. It did so only at the first request for a moved key, so that append
could be a later one.

## Fix

A group commits the count when the topic grows, and at the latest before it takes an append whose key was mapped with it.

A group stores only the append before the latest count, so the refusal returned if the topic grew again while sequence 11 was unanswered.
Accepting any sequence that the last five lack would also write a key's skipped sequences out of order. A group now keeps the bound that a
new count replaces, in memory, and the request names the last count with which its key mapped there. If the key had left before that
bound, the answer is the one from before the growth. That costs 24 bytes per named producer in a topic that has grown.

The refusal remains if the append stays unanswered during two growths, or if the leader has loaded the producer from a checkpoint or a producer
file since the growth. That needs one stored append per count, which is a new format.

## Tests

`TestAppendsToTwoPartitionsMayBeReorderedAfterGrowth`, `TestAppendsToTwoPartitionsMayBeReorderedAcrossASecondGrowth`,
`TestRetryFromBeforeTwoGrowthsIsWrittenOnce`; `TestAppendMayStayUnansweredDuringTwoGrowths` is an expected failure.

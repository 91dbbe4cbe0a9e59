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
Accepting any sequence that the last five lack would also write a key's skipped sequences out of order. A group now keeps the last eight distinct bounds
that new counts have replaced, and the request names the last count with which its key mapped there. If the key had left before such a
bound, the answer is the one from before the growth. The first version kept one bound, which covered one further growth. Each costs 24 bytes per named producer.

A restart lost those bounds. From cluster version 4, a grown topic's base records in the WAL therefore have them, behind a marker. No other node reads
a base, so builds can be mixed, but an earlier build of that version cannot read such a WAL.

The refusal remains if the leader has received the producer in a checkpoint, or has evicted it, since a later growth.
A producer's encoding has no optional field, and earlier builds of cluster version 4 reject an unknown state section, so that needs a new cluster version.

## Tests

`TestAppendsToTwoPartitionsMayBeReorderedAfterGrowth`, `TestAppendsToTwoPartitionsMayBeReorderedAcrossASecondGrowth`,
`TestRetryFromBeforeTwoGrowthsIsWrittenOnce`, `TestAppendMayStayUnansweredDuringTwoGrowths`, `TestEachGrowthBoundsTheKeysThatHadLeft`.
`TestAppendMayStayUnansweredDuringAGrowthAndARestart`, `TestBaseHasNoSequenceBoundsBeforeClusterVersion4`.
`TestAppendMayStayUnansweredDuringAGrowthAndAnEviction` is an expected failure.

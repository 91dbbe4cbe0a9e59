# An estimate refused a group's appends for good

## How it showed

A model that had not written the code, testing storage, stopped a group in two ways: with 80 large documents followed by 20,000 small
records, and by changing `compaction.retain.bytes` three times.

## Cause

- The segment that the compaction point divides was prorated by offsets, so the small records stood for nearly all of its 240 MB.
- After the setting was raised, the estimate extended into the retained bytes and could never make a pass due, while it still put the log
  over its bound.

## Fix

That segment is measured by its index, which stays in memory (`storage/segment/size.go`). A pass is due halfway to the bound, whatever the
estimate says.

## Cost

One header read per compacted replica at startup. A flood of distinct keys that outruns the sampler causes passes that remove nothing.

## Tests

`TestUncompactedBytesOfASegmentWithMixedSizes`, `TestAppendsContinueAfterLargeAndSmallRecordsShareASegment`,
`TestAppendsResumeWhenTheEstimateExtendsIntoTheRetainedBytes`

# A log of compressed batches with mixed record sizes was never compacted

## How it showed

A model that had not written the code, testing under stress, found 441 MB stored for 8 MB of live data.

## Cause

The sampler gave each record of a compressed batch an equal share of its size. One large replaced record among four small live ones counted
as 20% garbage, below the third at which a pass is due.

## Fix

The share follows the uncompressed size. That is still wrong where live records compress far better than replaced ones, so a pass is also
due, whatever the estimate, once the log between the snapshot and the retained bytes exceeds both 128 MiB and three times the snapshot
(`isPassOverdue`).

## Cost

The sampler decompresses such batches twice. A log without garbage now gets a pass whenever it has grown fourfold, which writes up to 4/3 of
the new data (computed). `TestCompactionCostFollowsTheNewData` stays below 128 MiB and does not measure that.

## Tests

`TestEstimateWeighsCompressedRecordsBySize`, `TestPassOverrulesAnEstimateWithoutGarbage`, and the seeded
`TestLogStaysWithinItsBoundAndAppendsResume`.

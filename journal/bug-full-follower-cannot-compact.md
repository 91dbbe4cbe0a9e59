# A full follower with a gap never compacted

## How it showed

A model that had not written the code, testing storage, filled one follower with replaced values. It stayed full after `topic compact`.

## Cause

A pass needed the whole log below the committed point, and the backfill of that range needed the space that the pass would free.

## Fix

On a full disk, the start of the first gap serves as the target (`getCompactionTarget`). Passes and backfill then alternate.

## Still open

If only records in the gap replace the follower's garbage, and more live data than half of its reserve precedes them, it stays full. It
could discard its own copy and fetch the snapshot. That was not built: it would delete records on the word of an announcement that may be
old, and would repeat without end where the live data does not fit.

## Tests

`TestFullFollowerCompactsWhatPrecedesItsGap`. `TestFullFollowerWhoseGapStartsWithMoreLiveDataThanItsReserve` is an expected failure.

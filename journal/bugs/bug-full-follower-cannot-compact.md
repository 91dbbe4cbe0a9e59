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

## Failed attempt

The follower suspended its files one at a time, and backfill replaced each by a peer's compacted range, using all but a sixteenth of the reserve. That
passed with one group. A model that had not written it showed that 24 groups on a slow link suspended a file together, so the reserve ended before any
was replaced whole. The disk stayed at 0 bytes free instead of 50 MiB, and the change was undone. One replacement per node, started only if the
free space exceeds the file's size, was not tried.

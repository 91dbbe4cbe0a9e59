# A follower's log had no bound while commits needed it and it had a gap

## How it showed

The documents admitted it, and a model that had not written the code listed it as a bug.

## Cause

Such a follower never dropped records, because its gap might have no source.

## Fix

It drops them at its bound if another replica is in step. Otherwise the leader has a gap too, and its own bound applies.

## Cost

Appends then wait for that follower's backfill.

## Tests

`TestFollowerThatCommitsNeedBoundsItsLogDuringAGap`

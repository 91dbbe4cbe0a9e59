# A full follower with a gap never compacted

## How it showed

A model that had not written the code, testing storage, filled one follower with replaced values. It stayed full after `topic compact`.

## Cause

A pass needed the whole log below the committed point, and the backfill of that range needed the space that the pass would free.

## Fix

On a full disk, the start of the first gap serves as the target (`getCompactionTarget`). Passes and backfill then alternate.

If only records in the gap replace the follower's garbage, it may have no space to reach them. After 15 s without progress it suspends its
files one at a time, and backfill replaces each by a peer's compacted range (`node/compactor/replacement.go`). A file is deleted only once its
replacement is durable, and is served again if none arrives.

## Failed attempts

Discarding the follower's copy would delete records on the word of an announcement that may be old. Waiting until half of the reserve was used,
and accepting only snapshots, stopped at any file that the peer's pass had left unchanged. A quarter of the reserve was too little after the
gap's backfill had overshot its half.

## Cost

A round transfers the live data before the gap again, and may use all but a sixteenth of the reserve. Where that data does not fit, rounds
repeat after 10 minutes, doubling up to a day. Local reads on the follower fail from the suspended file on.

## Tests

`TestFullFollowerCompactsWhatPrecedesItsGap`, `TestFullFollowerWhoseGapStartsWithMoreLiveDataThanItsReserve`,
`TestFullFollowerReplacesItsFilesAcrossAPowerLoss`, `TestFullFollowerKeepsAFileThatNoPeerReplaces`,
`TestFullFollowerWhoseLiveDataDoesNotFitStopsReplacingFiles`.

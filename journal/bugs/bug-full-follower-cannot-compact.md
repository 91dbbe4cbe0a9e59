# A full follower with a gap never compacted

## How it showed

A model that had not written the code, testing storage, filled one follower with replaced values. It stayed full after `topic compact`.

## Cause

A pass needed the whole log below the committed point, and the backfill of that range needed the space that the pass would free.

## Fix

On a full disk, the start of the first gap serves as the target (`getCompactionTarget`). Passes and backfill then alternate.

That left a follower full if only records in its gap replace its garbage, and more live data than half of its reserve precedes them. After 15 s without
progress, it now asks its peers for the size of each of its files' ranges (`node/compactor/replacement.go`). If one holds a range in at most seven eighths of the
space, and that fits above a sixteenth of the reserve, the file is suspended and backfill replaces it. The node does so for one file at a time. The file is deleted only
once its replacement is durable, and is served again if none arrives. `node/diskspace/space.go` now lists who may use which part of the reserve.

## Failed attempts

The first version suspended a file per group without asking for sizes. A model that had not written it showed that 24 groups on a slow link used up the reserve before any file
was replaced whole, and it was undone. Discarding the follower's copy was not built: it would delete records on the word of an announcement that may be old.

The second version ended its round as soon as the disk was no longer full. Backfill then filled it again, so real processes replaced one file every 15 s.

The third counted a due pass as progress. A model that had not written the code, testing full disks, showed a follower whose own pass failed for lack of space every 5 s, so that no round ever started.
Such a failure now delays the next pass until a round has had its turn (`TestFullFollowerReplacesItsFilesIfItsOwnPassDoesNotFit`).

A model that had not written it then showed a follower whose pass waited for a page of aborted transactions in its gap. That pass counted as progress, so no round began.
It now counts only if all its input is there (`TestFullFollowerReplacesItsFilesIfItsGapHasThePageOfItsAborts`).

## Cost

The live part of the replaced files crosses the network again. A follower still stays full if even the compacted version of each file exceeds about a fifth of its reserve:
with full segments of 16 MiB that lose half of their records, on disks below about 750 MB.

## Tests

`TestFullFollowerCompactsWhatPrecedesItsGap`, `TestFullFollowerWhoseGapStartsWithMoreLiveDataThanItsReserve`, `TestFullFollowerOfManyGroupsReplacesOneFileAtATime`,
`TestFullFollowerReplacesItsFilesAcrossAPowerLoss`, `TestFullFollowerKeepsAFileThatNoPeerReplaces`, `TestFullFollowerReplacesNoFileWithLiveData`.

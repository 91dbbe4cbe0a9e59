# One bad sector was never repaired, and could stop a node

## How it showed

Models that had not written the code, testing storage and consensus, made one page unreadable: in the WAL, a manifest, a segment header, a
span and a producer file. The node did not start, stayed failed, or failed those reads for good. The scrubber skipped the rest of the store.

## Cause

Only an I/O error in a read of whole spans was ever taken for damage.

## Fix

A read that keeps failing with a media error, while a page near it is readable, is damage, but discards nothing.

| File | What happens |
|---|---|
| Segment span, or both header slots | After 8 failures beside a readable page, the range is suspended: it is a gap, but stays in its file and the manifest until it is replaced, and is tried again every 5 s |
| Segment header at startup | After 8 failed opens, and with another replica in step, the store opens without the file, which is deleted once the replica is in step. Without another replica, it uses the readable slot |
| Segment manifest | It is rebuilt after 8 failed opens |
| Producer file | It is suspended after 4 failures, and tried again every 10 s |
| WAL page, WAL manifest, identity | 24 failures between successful reads of another page count as a wrong checksum. If the page is needed, the data is quarantined |
| A store without a readable page | If reads have failed for 2 minutes, the identity file is readable and another replica is in step, as for a header. Otherwise it is a problem of the disk, so a leader of at least a minute hands over |

The scrubber skips only the file that it cannot read.

## Failed attempt

Suspending a file without any readable page beside it opened gaps whenever a whole disk failed its reads. Three existing tests rejected
that.
The simulator then found the same mistake in producer files. A model that had not written the fix had intact data quarantined by a
2 s outage, because an unwritten page reads as zeros without the device (`TestReadableZerosDoNotShowThatTheDiskWorks`).
It also made leaders flap with read errors on all nodes (`TestReadErrorsOnAllNodesChangeTheLeaderOncePerMinute`), kept a single replica's
store closed (`TestStoreWithoutASourceOpensWithOneHeaderSlot`), and saw that a suspended segment's retained WAL files could be deleted
(`TestSuspendedSegmentKeepsItsWALFiles`). The fix for the single replica made the scrubber ignore an unreadable header slot even with
healthy peers, as another such model found. It now does so only while no other replica is in step (`TestScrubberReplacesAFileWithABadHeaderSlot`).

## Cost

The node counts as failed for the seconds that this takes at startup or in a producer file, and loses its leaderships. The attempts in the
WAL follow each other at once, so a passing error of one page can cause a rebuild.

## Tests

`TestBadSectorInAStoreIsRepaired`, `TestReadErrorsOnAllReplicasDiscardNoRecord`, `TestScrubberContinuesAfterAnUnreadableSegment`,
`TestUnreadableRunIsFetchedAndThenDeleted`, `TestBadSectorIsDamageOnlyWhereTheLogNeedsIt`, `TestNodeRejoinsWithABadSectorOutsideItsStores`,
`TestLeaderThatCanReadNoSegmentHandsOver`.
`TestStoreWithoutAReadablePageIsRepaired`, `TestUnreadableStoresOnAllNodesDiscardNoRecord`.

## A passing error of a whole store

The first repair of such stores began after 2 s. A leader with a gap is announced as in step, so the last complete replica suspended its files during
a passing error (`TestQuarantineOutlivesALeaderWithAGap`). The repair now waits for 2 minutes of failing reads.

## A store without a readable page at startup

It stayed closed for good. A first attempt skipped its files after 30 s. That left reads failing after an error on all nodes had passed,
because skipped files are tried again only at a restart, and a leader with a gap or a closed store is announced as in step.

The store now skips them after 2 minutes of media errors, if the identity file is readable and a peer has just confirmed an open store without a
gap or a failed read (`node/stores/unreadable_store.go`). The last complete replica therefore keeps its files. A peer of an earlier release
confirms nothing, and the store then stays closed as before.

At first a store with producer files became readable but never in step: no page near those files was readable, and the skipped segments are
deleted only once the replica is in step. A page of the newest segment now also shows that the disk works.

`TestProducerFilesOfAStoreWithoutAReadablePageAreReplaced`, `TestStoreWithoutAReadablePageAtStartupIsRepaired`, `TestStoresThatBecomeUnreadableInTurnRecoverWithoutARestart`.

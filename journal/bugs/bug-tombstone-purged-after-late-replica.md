# A tombstone could be purged just after a late replica had served its key

## How it showed

A model that had not written the code suspected it from reading.

## Cause

`delete.retention.ms` counted from the commit of the compaction point. A replica that compacted later served the value until then, and the
purge followed at once.

## Fix

The time counts from when a leader first saw every member compacted through that point.

The first fix kept that time in the leader's memory only. A model that had not written the code, testing backups, then showed an early purge
after a leader change, and another at once after the restore of an old backup. A leader now waits for the whole time on its own clock,
unless the replicated state has the start of the wait. From cluster version 4 it commits that start, so that frequent restarts cannot
prevent every purge. A restore clears it, and the wait starts when the restore has finished.

A new state section was the first idea, but earlier builds of version 4 refuse unknown sections. The start is therefore a flag in the
candidate's time, which they take for a fast clock's.

## Cost

Tombstones stay longer after an outage. Before finalization, each new leader starts the wait again. Each purge takes one more entry.

## Tests

`TestTombstonesOutlastTheCompactionOfALateReplica`, `TestLeaderChangeShortensNoWaitForAPurge`, `TestWaitForAPurgeStartsAgainAfterARestore`,
`TestFrequentRestartsPreventNoPurge`. The erasure case of `TestEntryFromTheFutureStopsNoDeletion` had expected a purge that only its fast
clocks caused; it now requires that tombstone.

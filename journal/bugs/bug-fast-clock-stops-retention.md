# One entry from a fast clock stopped retention, erasure and compaction

## How it showed

A model that had not written the code, testing wrong clocks, set one of three clocks 30 days ahead while another node restarted. Nothing was
deleted afterwards, and a topic with a minimum compaction lag refused appends.

## Cause

The median of two clocks is one of them. A search by age ends at the first block that is not old.

## Fix

For 10 minutes, the last report of a stopped peer can confirm a node's own clock against a fast peer's.
A node that has heard only one peer can still date an
entry in the future, so each use bears that:

| Use | A time in the future | A time in the past |
|---|---|---|
| Retention, compaction lags | The file counts as appended when the leader noticed it, or with the next file | The upper median dates it; [a lone clock gets a floor](bug-lone-clock-deletes-records.md) |
| The flush before an erasure | It starts at once | It starts early |
| The purge of tombstones | The leader also counts on its monotonic clock | As for retention, without the floor |

## Failed attempt

That report first had a full vote. A model that had not written the fix made it agree with a second wrong clock, which deleted new records
(`TestClockOfAStoppedNodeFormsNoMajorityWithAWrongOne`). It then only confirmed a node's own clock against a later one, and another such
model lost records with two slow clocks (`TestSlowClockOfAStoppedNodeBackdatesNoRecord`). Ignoring the report put `LogAppendTime` in the
future again. So it still decides timestamps, but no longer the time from which a batch's age counts.

## Cost

The cap is in memory, so a restart renews it for the newest file. A `LogAppendTime` that was stored stays wrong.

## Tests

`TestTimeBoundsIncludeTheCorrectClockWhileAnotherNodeIsDown`, `TestEntryFromTheFutureStopsNoDeletion`, `TestFastClockOfTheOnlyLivePeerStopsNoRetention`

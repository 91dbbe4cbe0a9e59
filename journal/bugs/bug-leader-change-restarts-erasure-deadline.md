# A leader change restarted the erasure deadline of a record from a fast clock (partly fixed)

## How it showed

A model that had not written the code, testing retention, stopped one of three nodes, set another's clock 30 days ahead and replaced a value.
It then corrected the clock. With `max.compaction.lag.ms` at 30 s, the old value was served for 32 to 35 s after two leader transfers, and
for 71 s while the leader restarted every 8 s. With correct clocks it was erased after 18 s. Release 0.3.0 never erased it.

## Cause

The batch has an append time in the future. `CapAppendTimes` [caps it](bug-fast-clock-stops-retention.md) in memory, and only on the leader.
A leader without that cap dates the newest file from its own election. Retention uses the same cap.

## Fix

While clocks disagreed, the leader already noted its log end on the monotonic clock, for one term. Every replica now does so, also while it holds a
batch with an append time in the future, and keeps those samples across terms. A record is at least as old as the time for which a replica has known
it, so no wall clock can make this erase early. In a rerun with a leader restart every 8 s, the old value was erased after 12 s, as with correct clocks.

## Fixes that were rejected

- A stored or replicated cap needs a new disk or peer format.
- A cap on followers could delete early: a file keeps its first cap, so one that a follower took from a slow clock would still apply when it leads.
- A time floor at the log end could serve as a durable cap for the records below it. One from slow clocks would delete early too, and such floors
  would displace those that protect records.
- Treating a future time as already due would remove recent history after each step back of the clocks.

## Restarts

The samples were in memory, so repeated restarts of all nodes, or of one that then led again, still extended the deadline. A replica with unreliable times now saves their ages
in the file `log-end-ages` of its store, every 32nd of its shortest period (`retention/saved_ages.go`). The next process continues from those ages.
The file has the generation of the offsets, because a recovery reuses them. Earlier releases ignore it.

A replicated cap with a wall time was considered again, because it would also count downtime. It outlives the clock's error, and a later slow clock would make it delete early.

**Cost.** At most ten small files a second per node, and only while clocks disagree or a record is dated in the future.

## Still open

A replica counts only the time for which it has run with the record. So downtime extends the deadline, as does a leader that received the record late: a model that had not written the code, testing this fix, saw a `retention.ms` of
100 s take 181 s after a node returned from a partition of 80 s and led.

## Tests

`TestLeaderChangeKeepsTheErasureDeadlineOfAFutureAppendTime`, `TestLeaderChangesNeitherShortenNorExtendTheRetentionOfAFutureAppendTime`, `TestRestartOfAllNodesKeepsTheErasureDeadlineOfAFutureAppendTime`,
`TestRestartsOfAllNodesDoNotShortenTheRetentionOfAFutureAppendTime`, `TestSavedAgesContinueOnlyInTheirGeneration`. `TestDowntimeCountsTowardTheErasureDeadlineOfAFutureAppendTime` is an expected failure.

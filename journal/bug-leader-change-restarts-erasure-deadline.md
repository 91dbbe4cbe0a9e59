# A leader change restarts the erasure deadline of a record from a fast clock (open)

## How it showed

A model that had not written the code, testing retention, stopped one of three nodes, set another's clock 30 days ahead and replaced a value.
It then corrected the clock. With `max.compaction.lag.ms` at 30 s, the old value was served for 32 to 35 s after two leader transfers, and
for 71 s while the leader restarted every 8 s. With correct clocks it was erased after 18 s. Release 0.3.0 never erased it.

## Cause

The batch has an append time in the future. `CapAppendTimes` [caps it](bug-fast-clock-stops-retention.md) in memory, and only on the leader.
A leader without that cap dates the newest file from its own election. Retention uses the same cap.

## Fixes that were considered

Neither was implemented.

- A stored or replicated cap needs a new disk or peer format.
- A cap on followers would cover transfers, but not restarts. It could also delete early: a file keeps its first cap, so one that a follower
  took from a slow clock would still apply when that follower leads.

## Test

`TestLeaderChangeKeepsTheErasureDeadlineOfAFutureAppendTime` is an expected failure, for transfers and for restarts. It also requires that
correct clocks meet the deadline, and that the value is erased once the leader stays.

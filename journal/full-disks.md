# Full disks

## Problem

The watermark (5% or 1 GiB free) made a leader refuse appends, and the tests filled either the leader's disk or all
disks alike. Following the runbook on four nodes with 1 GiB loop devices showed the common case instead: two racks had
one node each, so those two filled first, gave up their leaderships, and went on storing records as followers until
92 KiB and 80 KiB were free. Then nothing helped:

- The leaders had uncommitted records that no follower could take, and a new log start had to commit behind them.
- With only one full follower the log start committed, but that follower needed a checkpoint to learn it, and it drops
  checkpoints while its WAL is full. The WAL stays full while segments cannot be written.

`TestFullFollowersRecover` failed in all four cases: one or two full followers, freed by deletion or by compaction.

## Options

| Option | Verdict |
|---|---|
| The follower drops records at the watermark | Not built. The records in flight stay uncommitted and block the control entry behind them. The follower cannot tell when a commit needs it. |
| Heartbeats carry the log start, and followers delete below it outside the log | Not built. It is a second path to deletion, and does nothing for compaction, which needs free space. |
| The follower reports a full disk; the leader decides | Chosen. The leader knows whether the others form a majority. If so it sends the follower only a checkpoint every 5 s. If not it refuses new appends and still sends what is outstanding, which the reserve takes. |

The checkpoints open a gap, and a gap below the compaction point blocks compaction. Backfill of snapshot records may
therefore use half of the reserve. The metadata group is exempt from all this: it is small, and carries the cure.

## Result

On the same four nodes the full ones stopped with 43 to 45 MiB free. The cluster was healthy 0.9 s after
`topic alter --set retention.ms` returned, and 2.3 s after `topic compact` (single runs).

A leader of version 0.1.0 still fills its followers. A disk that another program fills to its last byte has no reserve.

## The estimate

The time until a disk is full came from two or three samples of 10 s. Between compactions every disk grows at the append
rate: 15 MB/s against 250 GB free reads as "full in 4.6 hours" on a fleet in a steady state. The estimate now uses
the trend of an hour, unless the recent rate fills the disk within one. This was found by arithmetic, and is checked by a
unit test on a sawtooth, not on a running fleet.

## Disks that keep filling

Every full disk forced a transfer. In a test with three disks that fill every 15 s, together or in turn, the leader changed 40 and 30 times in five minutes.

| Option | Verdict |
|---|---|
| Move only if the other replicas with space are a majority | Kept: a successor would refuse appends too. Disks that are freed a second apart still cause a change. |
| Every full disk waits for the minute | Not built. A healthy leader's first failure must move within 2 s. |
| A disk that is full again, or was full with its peers, waits for the minute (`c27ccda`) | 5 and 6 changes. But simulator seed 2246 failed the availability check: one faulty node stopped a group for over 30 s. |
| The same, for at most 15 s | Chosen. A disk that stays full beside a healthy majority has failed like any other. |

## Committing through the followers

The 15 s rule still moved a group five times a minute when each new leader's disk filled for the first time. Both
earlier options assumed that a full leader must refuse appends. It need not: its followers are a majority.

| Option | Verdict |
|---|---|
| Write into the reserve for the minute | Not built. A minute at 5 MB/s is 300 MB, and the reserve is what deletion and compaction need. |
| The follower's WAL bypass, on the leader | Not built. It writes a checkpoint every 250 ms, and the segments. |
| The leader neither saves nor acknowledges new entries, and caches the committed batches | Chosen. It replaces the 15 s rule and both of its histories. One checkpoint is saved when the mode ends. |

| Failure on the way | Cause | Change |
|---|---|---|
| 58% of the appends committed within 50 ms | Cached batches counted as flush backlog, which cut the share to 16 kB/s | They do not count, and neither does a full disk's own backlog |
| 98.4% just after the disk was freed | Probably the whole cache, flushed at once | A quarter is kept, and backfill fetches the rest. Both changes together gave 100% |

The price: for up to a minute, records have one copy less, and a consumer behind the cache waits.

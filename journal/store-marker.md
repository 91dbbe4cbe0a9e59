# A marker file in each segment store

## Problem

Two facts were missing from a store. A zeroed header looked like a power loss before the file's first sync, so it raised no
alert ([earlier attempt](bugs/bug-damaged-header-uncounted.md)). And without a WAL, a recovery's plan counted expired offsets as
lost ([report](bugs/bug-plan-names-expired-offsets.md)).

## Options

| Option | Cost |
|---|---|
| Save the manifest after each new file and before each deletion | Two more syncs each time, and a full disk could not delete |
| An empty file per synced segment | Twice the directory entries |
| One empty file whose name holds both numbers, renamed without a sync | One rename. Chosen: an outdated name only gives the earlier behaviour |

The highest synced ID is the wrong number: a file that was deleted before its first sync can reappear blank below it after a
power loss. The marker holds the lowest ID that may be unsynced instead.

The recovery uses the log start only for its plan. Raising the recovered log's start to it would turn a wrong marker into
deleted records. `DeleteStep` cannot record it either, because the reuse of a quarantined store passes other offsets.

## Side effect

The rename shifts the random draws of the simulated disk at a power loss. Three tests had relied on them: two on a header
write that was never synced, and one on a removed WAL not coming back.

The WAL that came back exposed a real duplicate: a second recovery paired the first one's quarantined WAL with the store, and
discarded the store's own named producers. That is fixed separately.

## Result

One node wrote 6,000 records under `retention.bytes`, and lost its WAL. The plan of 0.4.0 counted 3,690 lost offsets, and this one 0.

The marker adds no sync. Under `strace -c`, a follower that took 6,000 appends of 64 kB to four groups with `retention.bytes` made 104 and 102
syncs and 208 and 233 renames with 0.4.0, and 102 syncs and 278 renames with this release. Most renames are those of the data directory's marker.
A second run of this release took 44 s instead of 27 s on an overloaded host, wrote more files, and made 148 syncs and 399 renames.

The log start was first recorded only when it moved, so an idle store had no marker from `finalize-upgrade` until a restart.
A deletion now runs whenever the marker differs from the log start.
The expired offsets also still counted as a copy's gap, so the plan said that other copies supplied them.

**Tests:** `TestPlanCountsNoExpiredOffsetAsLost`, `TestZeroedHeaderCountsOutsideTheManifest`, `TestPowerLossIsNoDamageWithAMarker`,
`TestFinalizationRecordsAnUnchangedLogStart`.

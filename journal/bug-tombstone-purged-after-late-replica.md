# A tombstone could be purged just after a late replica had served its key

## How it showed

A model that had not written the code suspected it from reading.

## Cause

`delete.retention.ms` counted from the commit of the compaction point. A replica that compacted later served the value until then, and the
purge followed at once.

## Fix

The time counts from when the leader last saw a member behind that point.

## Cost

Tombstones stay longer after an outage. A new leader does not know what its predecessor saw.

## Tests

`TestTombstonesOutlastTheCompactionOfALateReplica`

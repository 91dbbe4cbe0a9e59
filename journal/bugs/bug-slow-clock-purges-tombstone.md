# A slow clock shortened the wait for a purge

**Found by** a model that had not written the code, testing wrong clocks. 0.3.0 has the bug.

**Symptom.** One of three nodes started alone with a clock 30 days slow, and compacted a topic with one replica. Once its peers had started, a
tombstone was purged after 17 s instead of a day.

**Cause.** The wait counted from the time of the retention entry, which that clock had dated.

**Fix.** [Another fix](bug-tombstone-purged-after-late-replica.md) had already moved the start of the wait to an entry of its own, which needs a
confirmed clock. That entry could still be backdated, if the leader's clock and the last report of a stopped peer were both slow. It is now dated
like an append, without such reports. That costs nothing.

**Tests.** `TestLoneSlowClockShortensNoWaitForAPurge`, `TestSlowClockOfAStoppedNodeShortensNoWaitForAPurge`.

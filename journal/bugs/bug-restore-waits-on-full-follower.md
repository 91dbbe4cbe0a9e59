# A restore waited silently for a follower with a full disk

**Found by:** a model that had not written the code, testing the operator's tools.

**Symptom:** With one follower's disk full, `backup restore --timeout 10s` had neither ended nor printed anything after 70 s.

**Cause:** It waited for backfill without a bound, as long as every voter was running.

**Fix:** A voter with a gap and a full disk counts like a missing one: after `--timeout` the command exits with 1 and names the node.
On real processes it did so after 14 s, and a repeated command finished once space was free.

**Cost:** The command must be repeated, and each poll of a group with gaps lists the nodes.

**Test:** `TestRestoreReportsAVoterWithAGapAndAFullDisk`.

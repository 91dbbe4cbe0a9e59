# A restore waited silently for a follower with a failed disk

**Found by:** a model that had not written the code, testing the operator's tools.

**Symptom:** A follower's file system failed with `EIO` during its backfill. `backup restore --timeout 10s` had not ended after 80 s.

**Cause:** The wait for a running voter was bounded only if its disk was full.

**Fix:** Any disk problem of a voter with a gap counts: after `--timeout` the command exits with 1 and names the node. On real processes it did so after 15 s,
and a repeated command finished once that node was replaced.

**Cost:** A disk stall that lasts for the whole timeout also ends the command, which must then be repeated.

**Test:** `TestRestoreReportsAVoterWithAGapAndAFullDisk`, in its case `failed disk`.

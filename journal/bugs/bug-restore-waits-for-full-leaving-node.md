# A restore and the decommissioning of a full node waited for each other

**Found by:** a model that had not written the code, testing the operator's tools. 0.3.0 has the bug.

**Symptom:** A disk filled during `backup restore`, and its node was replaced and decommissioned. The decommissioning waited for the restore, and each
repeated restore failed with `the disk of node 12 is full`.

**Cause:** The restore skipped a leaving voter only after a transient error, and a full disk's refusal is not one.

**Fix:** It also skips a leaving voter after a refusal, and uploads to the next one. If no voter takes the upload, it reports the refusal. It has no cost.

**Test:** `TestRestoreSkipsAFullVoterOnlyIfItIsLeaving`.

# A restore waited silently for a full node without a usable replacement

**Found by:** a model that had not written the code, testing recent fixes. Release 0.3.0 has it if the disk fills during a backfill.

**Symptom:** A disk filled during a restore, and its node was decommissioned. The added node then filled or stopped. `backup restore --timeout 10s` had not ended after 100 s.

**Cause:** A decommissioning voter was exempt from the check for disk space even if no node could take its replica.

**Fix:** It is exempt only while a live node outside the group's voters has a working disk and is not leaving. Otherwise the command exits with 1 after `--timeout`.

**Cost:** The command must be repeated if the replacement is down for the whole timeout.

**Limits:** The message names the leaving node; `cluster status` names the replacement. If a usable node exists but a move keeps its full receiver, which is a known
issue (`TestMoveReplacesAReceiverThatFailsAfterItWasChosen`), the restore waits for that move.

**Test:** `TestRestoreWaitsForAFullLeavingVoterOnlyIfItHasAReplacement`.

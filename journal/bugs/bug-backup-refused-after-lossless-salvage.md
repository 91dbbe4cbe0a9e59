# A backup is refused after a salvage that lost nothing

**Found by:** a model that had not written the code, testing recoveries.

**Symptom:** The only survivor's WAL write of an election was damaged, and `group recover` kept every record.
The next `backup create` failed with "the backup holds records that the cluster has lost".

**Cause:** The recovered log lacked that term's start, so it looked forked from the backup's history.

**Fix:** A recovery inserts the start of each term that has salvaged entries, at the last index at which it can have been. A log that has a backup's last entry continues that backup,
whatever the earlier starts are.

**Cost:** None. A backup that ends within the skipped entries can still be refused, which is the safe direction.

**Test:** `TestRecoveryFromALostElectionContinuesTheHistory`.

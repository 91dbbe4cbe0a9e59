# A retry is acknowledged with an offset that a recovery has given up

**Found by:** a model that had not written the code, reproducing the limits that the journal and the documents admitted.

**Symptom:** After `group recover` had abandoned a gap, retries of appends in it succeeded, and their records were not
in the log.

**Cause:** The producers' state outlived the records.

**Fix:** From cluster version 4, the abandoned ranges are replicated state. Before it, the leader looks for the batch in
the log. The retry is written again, or refused if a later append of its producer has survived.

**Cost:** A named producer's retry may need a disk read. A loss from before finalization goes
unnoticed once compaction has passed it.

**Test:** `TestRetryOfALostAppendIsWrittenAgain`. Expected failure:
`TestAppendLostBeforeFinalizationIsNotAcknowledgedAfterCompaction`.

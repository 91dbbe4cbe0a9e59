# A second recovery without a WAL prefers an outdated producer file

**Found by:** a model that had not written the code, reading it while it lifted [the scan's limit](bug-recovery-forgets-sequences.md).

**Symptom:** In virtual time, a group was recovered, and a producer was evicted and then appended again. After a recovery from segments alone, the retry of that
append was written twice.

**Cause:** The producer store orders a producer's records by generation first. The rebuilt record took that of the replica's last term, which is 0 without a WAL,
so the file from before the append won. For the same reason, the recovery could repeat the generation if no node reported a term.

**Fix:** A rebuilt record takes the generation of its last append, from the leader epochs of the stored batches, or from `named-producers` if no batch is left.
The recovery exceeds the last such generation.

**Rejected:** The log's last generation for all records. A rebuilt state that lacks appends would then hide a newer file.

**Cost:** None.

**Test:** `TestSecondRecoveryFromSegmentsKeepsAProducerThatLeftItsFile`.

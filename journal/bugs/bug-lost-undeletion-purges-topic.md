# A recovery that lost an undeletion purged the topic

**Found by** a model that had not written the code, reading the deletion of topics. It was reproduced in the controller's model, not on real processes.

**Symptom.** A recovery of `metadata` returns to a catalog from before a topic's undeletion. If the time for that deletion has passed meanwhile, the first reconciliation purges the topic, with all records appended since.

**Cause.** The time of a purge was trusted across a recovery, which can discard any later command.

**Fix.** A deletion records the metadata group's generation. After a recovery, each deleted topic's time starts again, so the operator has the same time for an undeletion as after any deletion.

**Rejected.** Keeping such topics for good: most recoveries lose no undeletion, and their deleted records would never be erased. Asking the groups whether they were unsealed: the recovered catalog seals them again.

**Cost.** A recovery keeps deleted topics for up to one more `deleted.topic.retention`. A lack of space or groups still purges them early.

**Test.** `TestRecoveryOfTheMetadataGroupRestartsTheTimeUntilAPurge`.

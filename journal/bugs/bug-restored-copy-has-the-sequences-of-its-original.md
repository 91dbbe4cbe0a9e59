# A restored copy had the sequences of its original

**Problem.** `backup restore --topic A --as B` kept the Kafka producers' state. A client has separate sequences for each name, so a running producer of A started B at 0,
which looked like an old retry and got a final error.

**Fix.** The catalog keeps each partition's end in the backup. A leader treats a Kafka producer whose last append is below it as new: it must start at 0, and that append resets its state on every replica.

**Follow-up.** The first fix kept that end after a recovery had given up the inherited records. That was harmless while the last recovery was at offset 0. After a second one, producers at the reused offsets counted as
inherited, and the retry of a first batch was written twice. The command that records a recovery now lowers the end to the source's committed log end.
The offset of the last recovery could not do that either: it may be from before the backup.

**Rejected.** Dropping the producers at the restore would have to rewrite the files of evicted ones, which also hold named producers, whose state must stay.
The offset of the last recovery needs no new field, but a later recovery moves it, and a retry of a first batch would then be written twice.

**Cost.** Two map lookups for each append to a group that has been restored or recovered.

**Test.** `TestRunningProducerWritesToARestoredCopyOfItsTopic`, `TestRunningProducerRepeatsItsRecordsInARestoredCopy`, `TestInheritedProducerStartsAtSequenceZero`,
`TestRetryIsWrittenOnceToARestoredCopyAfterTwoRecoveries`.

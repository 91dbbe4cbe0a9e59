# A restored copy had the sequences of its original

**Problem.** `backup restore --topic A --as B` kept the Kafka producers' state. A client has separate sequences for each name, so a running producer of A started B at 0,
which looked like an old retry and got a final error.

**Fix.** The catalog keeps each partition's end in the backup. A leader treats a Kafka producer whose last append is below it as new: it must start at 0, and that append resets its state on every replica.

**Rejected.** Dropping the producers at the restore would have to rewrite the files of evicted ones, which also hold named producers, whose state must stay.
The offset of the last recovery needs no new field, but a later recovery moves it, and a retry of a first batch would then be written twice.

**Cost.** Two map lookups for each append to a group that has been restored or recovered.

**Test.** `TestRunningProducerWritesToARestoredCopyOfItsTopic`, `TestRunningProducerRepeatsItsRecordsInARestoredCopy`, `TestInheritedProducerStartsAtSequenceZero`.

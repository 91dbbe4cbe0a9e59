# librdkafka's `send_offsets_to_transaction` hangs after a rolling restart (open)

**Found by** a model that had not written the code, testing clients. Release 0.5.0 has it too.

**Symptom.** With confluent-kafka 2.16.2, the call ignored its timeout of 10 s in 12 of 30 producers that had used all three nodes before these restarted one by one. The coordinator aborts the transaction at its timeout, so nothing is lost.

**Cause.** Inferred from the client's debug log: once every connection has been down, it bootstraps again and decommissions its broker handles. AddOffsetsToTxn then succeeds, but no TxnOffsetCommit is sent. It was not tried against Apache Kafka.

**Fix.** None: the request never leaves the client. `metadata.recovery.strategy=none` avoids it, and the manual says so.

**Test.** None, because it shows in under half of the producers, and a test of enough of them would take minutes.

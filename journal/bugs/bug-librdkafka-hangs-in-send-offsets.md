# librdkafka hangs while it sends offsets after a rolling restart (open)

**Found by** a model that had not written the code, testing transactional clients. Release 0.5.0 has it too.

**Symptom.** With confluent-kafka 2.16.2, 14 of 30 producers did not return from `send_offsets_to_transaction` within 40 s, despite a timeout of 10 s. The coordinator aborts their transactions, so nothing is lost.

**Cause,** inferred from the client's debug log. Once each of its connections has been down, it bootstraps again and retires its broker handles. AddOffsetsToTxn then succeeds, but it sends no TxnOffsetCommit.
Apache Kafka was not tried.

**Fix.** None in the server, which gets no request to answer. With `metadata.recovery.strategy=none`, 0 of 30 hung; the manual's example now sets it.

**A second trigger.** With that setting, 4 and 5 of 12 producers hung for over 75 s after one node had been cut off for 8 s, and 4 with release 0.5.0. Metadata then omits the node, and the client retires its handle of the coordinator.
Keeping a failed node among the brokers for longer might avoid that. It is untried.

**Test.** `TestLibrdkafkaSendsOffsetsAfterARollingRestart`, an expected failure. It is skipped if no producer loses the client's race.

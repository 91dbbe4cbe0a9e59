# A producer cannot abort and continue after a timeout

**Found by** two models that had not written the code, testing transactions and the protocol.

**Symptom.** Six of eight producers stopped for good once their next call had met the timeout, although no other had their transactional ID. The manual said that they may abort and continue.

**Cause.** A timeout fences the epoch, and Java and librdkafka take that error for a successor. Only an abort as the very next request worked.

**Fix.** The coordinator reports a timeout as its own error, also through a partition's leader. Java, librdkafka and franz-go get `UNKNOWN_PRODUCER_ID`, which they all treat as abortable,
or `TRANSACTION_ABORTABLE` for offsets, where Java knows no other. A successor or an operator's abort still fences.

**Rejected.** The same code for every client. From its source as remembered, Kafka Streams recovers from a fence but stops at other errors, so it keeps Kafka's codes, as do the clients that were not tried.

**Cost.** An application that replaced its producer only after a fence must now handle the abortable error, as it must any other. A new coordinator takes an operator's earlier abort for a timeout.

**Test.** `TestTimedOutProducerGetsAnErrorAfterWhichItGoesOn`, and `checkTransactionTimeout` with franz-go in both protocol versions.

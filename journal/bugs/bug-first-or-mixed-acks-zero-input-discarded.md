# `acks=0` input was discarded uncounted on a new or mixed connection

**Found by** a model that had not written the code, testing [an earlier fix](bug-metadata-reset-discards-unacknowledged-input.md).

**Symptom.** A cut-off node refused a Metadata request. Of 200 batches with `acks=0` behind it on a new connection, none was stored or counted.
After a Produce with `acks=1`, the same happened to 20 batches.

**Cause.** A connection counted as using `acks=0` only if its last completed Produce did. The failed write of a response to the closed output also stopped the reader.

**Fix.** A connection keeps that mark from its first such request on, and no Produce response is written after a dropped batch.
A refusal first reads the input that has arrived up to its first Produce, and resets the connection only if that expects a response or there is none.
It admits no Produce that expects a response, because the client would send it again.

**Cost and limits.** That reset waits for the rest of a request that has arrived in part. A client that ignores the close of the node's output is still
reset after 5 s, and what it sends later is neither stored nor counted. Its writes fail once the reset arrives, so this
affects one round trip of input. A node cannot count bytes in transit, and without the reset such a client would never leave a node that drops its batches.

**Failed attempt.** A build without that reset read and counted until the client closed. A sarama producer wrote for 30 s to three nodes, and the leader moved
after 3 s. Every record was stored or counted, but sarama never left the old leader and lost 4,510 of 4,990. With the reset it lost 824 to 862 in three runs,
of which one record in all was not counted. The attempt was undone. Only a reset fails the writes of a client that never reads, and the node receives nothing after
it, so it cannot distinguish a client that wrote while the reset travelled from one that did not.

**Tests.** `TestRefusedMetadataRequestAdmitsExactlyTheBatchesWithAcksZero`, `TestAcknowledgedProduceAfterADroppedBatchDiscardsNoLaterBatch`.
`TestBatchInTransitAtTheEndOfTheGracePeriodIsStoredOrCounted` is an expected failure.

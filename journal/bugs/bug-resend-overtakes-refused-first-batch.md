# A resend overtakes a producer's refused first batch (partly open)

**Found by:** the simulator, in one of 32,000 seeds. A model that had not written the code then reproduced a variant on real processes,
with default settings, a recreated topic and raw requests. No stock client is known to resend in this order.

**Symptom:** A producer's later batch was committed before its first, which then got `INVALID_RECORD`.

**Cause:** There were two.

- Where a group may have forgotten or lost a producer's batches, it took any resend for the oldest unacknowledged batch, although the node had refused an earlier one.
- In the seed, the client resent only its second batch until that got `OUT_OF_ORDER_SEQUENCE_NUMBER` twice, and then its third.
  That counted as [giving up the earlier ones](bug-permanent-gap-after-leader-change.md). The short `producer.expiry`, which was suspected first, had no part in it.

**Fix:** A node remembers a producer's lowest refused sequence, for each connection and, if the producer may have expired, across connections. No later batch resumes the producer.
That ends with a recovery or after `producer.expiry`, when the batch may have been stored and forgotten, but lasts at least a minute within one leader's term.
A client that resends a batch after that final error, while an earlier one is refused, skips nothing.
Sequences that got a final error are exempt from the first rule, and so is librdkafka, for which the error is fatal.

**Cost:** If a client gives up a refused batch without taking a new epoch, its next batch fails after 2 s, as it does for any known producer.

**Open:** Two cases have no fix, because the leader receives the same requests as from a client that must be allowed to continue.
If another node refused the first batch, they are those of a forgotten producer. If the client resends only its second batch for 2 s, accepts the final error and resends the third,
they are those of aiokafka after it has given up both. The overtaken batch is refused, never acknowledged.

**Tests:** `TestResendOfTheSecondBatchDoesNotOvertakeARefusedFirstOne`, `TestResendOnAnotherConnectionDoesNotOvertakeARefusedBatch`,
`TestResendAfterARecoveryDoesNotOvertakeARefusedBatch`, `TestClientThatResendsAfterAPermanentGapSkipsNoSequence`.
`TestProducerContinuesAfterItGivesUpARefusedFirstBatch` and `TestRefusedBatchThatMayBeStoredAndForgottenBlocksNoResend` check that producers continue.
`TestResendDoesNotOvertakeAFirstBatchThatAnotherNodeRefused` is an expected failure.

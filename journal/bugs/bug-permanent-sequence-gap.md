# A producer hangs after one failed message

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** After an oversized or purged message, librdkafka and aiokafka retried the next one for ever.

**Cause:** Every sequence gap got `NOT_ENOUGH_REPLICAS`, in case the missing batch still came.

**Fix:** A resend may skip exactly the sequences that got a final error on its connection, because aiokafka never takes
a new epoch. Any other gap gets `OUT_OF_ORDER_SEQUENCE_NUMBER` once the client has resent the same oldest batch for 2 s,
and a majority has confirmed the leader. Giving that error at once would make clients renumber batches of unknown
outcome.

The simulator showed that a leader whose catalog lacks the group must not give it: the topic may have been recreated.

**Cost:** librdkafka pauses for 2 to 3 s. A client that reconnects for every retry still gets only the retriable error.
If aiokafka changes its connection right after the failed message, [one more batch fails](bug-permanent-gap-after-leader-change.md).

**Test:** `TestSequenceGapThatDoesNotCloseGetsAFinalAnswer`, `TestResendSkipsOnlyTheSequencesThatItsClientHasGivenUp`.

# Terms can overflow Kafka's leader epoch

**Found by:** a model that had not written the code, reading it.

**Symptom:** None was seen. After 32,767 recoveries of a group, its leader epoch would be negative.

**Cause:** Each recovery adds 65,536 to the term, which is cast to 32 bits.

**Fix:** A recovery is refused above term 2^30, which leaves as many elections.

**Cost:** A group can be recovered 16,384 times.

**Test:** `TestRecoveryKeepsTermsWithinKafkaLeaderEpochs`.

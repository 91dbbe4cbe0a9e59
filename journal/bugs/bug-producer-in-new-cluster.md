# Producers hang in a cluster that is founded anew

**Found by:** a model that had not written the code, reproducing the limits that the journal and the documents admitted.

**Symptom:** A running producer never got an outcome from a new cluster at the same addresses.

**Cause:** No committed event excused its sequence gap.

**Fix:** The gap [becomes final](bug-permanent-sequence-gap.md), after which Java takes a new epoch. That error is fatal
in librdkafka, whose resend may therefore start at any sequence where the group expects 0.

**Cost:** sarama reports the error to its application.

**Test:** `TestProducersContinueInANewClusterAtTheSameAddresses`.

# A resend overtakes a new producer's refused first batch (open)

**Found by:** the simulator, in one of 32,000 seeds, with a `producer.expiry` of 1 s.

**Symptom:** A new producer's third batch was committed before its first two.

**Cause:** The first batch was refused. The simulated client then repeated only its later batches, probably because that response was dropped.
The group may have forgotten a producer of that ID, so it takes a resend for the oldest unacknowledged batch, and lets the producer resume there.

**Not tried:** The connection has seen sequence 0, which shows that the producer is new. Refusing its later batches would also affect a client that has
given up the first. No stock client was tried.

**Test:** `TestResendOfTheSecondBatchDoesNotOvertakeARefusedFirstOne`, an expected failure.

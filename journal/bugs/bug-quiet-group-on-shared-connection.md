# A quiet group waits behind a busy one on its connection (open)

**Found by** a model that had not written the code, comparing the tests of 0.2.0 and 0.3.0.

**Symptom.** Under overload its p99 is 4.5 s, against 0.3 s in 0.2.0.

**Cause.** Kafka answers a connection's requests in order, and an append of the busy group waits for admission.

**Not fixed.** A quiet answer within 50 ms needs an answer to every earlier busy append within 50 ms. The test's busy group sends 32 MB/s to a disk of 20, so
no order of admission can do that: over a third of its appends must be refused at once. Release 0.2.0 refused them, and the clients'
backoff cut the goodput from 18 to 5.6 MB/s, with waits of 104 s ([fair-queueing.md](../fair-queueing.md)). No new attempt was made.

**Test.** `TestQuietGroupOnABusyConnectionKeepsTheLatencyTarget`, an expected failure. `TestStallRefusesNoLargeBatchOnASharedConnection` passes.

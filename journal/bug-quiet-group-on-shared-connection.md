# A quiet group waits behind a busy one on its connection (open)

**Found by** a model that had not written the code, comparing the tests of 0.2.0 and 0.3.0.

**Symptom.** Under overload its p99 is 4.5 s, against 0.3 s in 0.2.0.

**Cause.** Kafka answers a connection's requests in order, and an append of the busy group waits for admission.

**Not fixed.** The quiet answer can leave sooner only if the busy append is refused or admitted out of turn. Release 0.2.0 refused it, and the clients'
backoff cut the goodput from 18 to 5.6 MB/s, with waits of 104 s ([fair-queueing.md](fair-queueing.md)). No new attempt was made.

**Test.** `TestQuietGroupOnABusyConnectionKeepsTheLatencyTarget`, an expected failure. `TestStallRefusesNoLargeBatchOnASharedConnection` passes.

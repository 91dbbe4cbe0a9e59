# kafka-go with a long wait rereads a compacted partition

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** A reader with `MaxWait` of 45 s returned to offset 1 whenever it reached a log end that compaction had
emptied.

**Cause:** It does that if a batch without records arrives before its own deadline, and the node ended every wait after
30 s.

**Fix:** At such an end the node waits as long as the client asks, up to 10 minutes. A client that asks for more, and
does not identify its library, gets no batch.

**Cost:** Such a connection is held for up to 10 minutes, like an idle one.

**Test:** `TestBatchWithoutRecordsNeverPrecedesTheClientsDeadline`.

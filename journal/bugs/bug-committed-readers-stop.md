# Committed readers stop at transactions

**Found by** a model that had not written the code, testing transactions. These are three bugs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a coordinator's failover, one transaction never timed out, and another was aborted at once | The load iterated over a list that finishing the markers for a deleted topic reorders, and so ended early | Markers start after the iteration | `TestLoadResumesEveryTransactionAfterMarkersForADeletedTopic` |
| KafkaJS and kafka-go never passed an aborted transaction that took the node longer to read than one fetch | They advance only with a record, and so repeated the fetch from the same offset | A replica remembers 16 ranges that such reads have passed, and the next read continues after them | `TestRepeatedReadContinuesAfterTheAbortedBatchesThatItHasPassed` |
| A leader with a gap refused committed reads before it | The page of the aborted index was in the gap | It follows the transactions to their markers, and if those are in the gap too, reads the page from another member. A read without transactional batches needs no page | `TestLeaderWithoutAPageOfAbortedTransactionsUsesTheirMarkers`, `TestLeaderReadsAPageOfAbortedTransactionsInItsGapFromAnotherMember` |

**Rejected.** Holding the fetch until it finds a record: a client gives up after its own timeout, and the next fetch would start again.
The first fix for the gap only asked another member. With a source whose disk read 200 kB/s, the read still failed for 5 s.
The second ended its scan at the read's log end, which on a follower is the start of the gap, and took a transaction without a marker until there for committed. A random seed of the simulator caught that before any release.
A scan now ends only at the last marker (`TestFollowerReturnsNoRecordWhoseAbortMarkerAndPageAreInItsGap`).

**Cost.** None measured.

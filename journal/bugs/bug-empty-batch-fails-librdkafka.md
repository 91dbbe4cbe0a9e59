# librdkafka reports a record as too large after ten aborted transactions

**Found by** a model that had not written the code, testing clients.

**Symptom.** With two overlapping transactions, of which the older aborted, a default consumer got `MSG_SIZE_TOO_LARGE` from the eleventh time on.

**Cause.** A fetch that covers only aborted or compacted offsets returned a batch without records. librdkafka takes a response without any record for one that is too large, and doubles its fetch size up to 1 GiB.

**Fix.** librdkafka gets a commit marker of no producer at the last skipped offset, which it counts and passes.

**Rejected.** The marker for all clients: kafka-go's handling of the empty batch is already delicate, and no other needs it.

**A follow-up,** found by a model testing that fix. Both kinds of batch had the leader epoch -1, which clients kept with their position, so they no longer noticed a recreated topic. They now have the term of the last skipped offset.
The current term would not do, because later records can have a lower one.

**Cost.** None.

**Test.** `TestLibrdkafkaGetsAControlRecordForSkippedOffsets`, `TestReadOfOnlyAbortedRecordsReportsTheirTerm`.

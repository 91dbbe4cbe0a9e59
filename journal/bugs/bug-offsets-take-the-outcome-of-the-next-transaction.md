# After a lost marker, a transaction's offsets took the outcome of the next one

**Found by** a model that had not written the code, testing recoveries of transactions.

**How it showed.** One transaction stored an offset and aborted, and its producer's next one committed. A recovery of `__consumer_offsets` lost both markers. OffsetFetch then returned the aborted offset, so a consumer skipped records,
until the partition was next loaded. With the outcomes reversed, the committed offset was missing.

**Cause.** After a recovery, a transaction can end by the entry that opens its successor, without a marker. The coordinator of consumer groups applied each marker to all pending offsets of its producer.
Its check for missing markers looked at one arbitrary record, and ran only between two reads.

**Fix.** It keeps the offset of each producer's first pending record. If a marker covers only later ones, or the stable end has passed it, the partition is loaded again. A load reads committed records, so it gets each outcome from the index of aborts.

**Cost.** After such a recovery, the partition's consumer groups load once more. If an older transaction of another producer is open there, that load waits until it has ended.

**Test.** `TestOffsetsKeepTheOutcomeOfATransactionWhoseMarkerIsLost`

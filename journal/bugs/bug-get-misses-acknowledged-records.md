# `get` misses an acknowledged commit, and appends behind an open transaction

**Found by** a model that had not written the code, using the product as its manual says. The manual admitted the second half.

**Symptom.** Half of the lookups just after a commit returned the previous value. While any transaction was open in the partition, for up to an hour, so did those after a plain append.

**Cause.** The index used committed reads, which end at the first open transaction. A commit is acknowledged before its markers are written.

**Fix.** The index also reads from the stable end to the log end, without isolation. A plain record counts at once, and a transaction's keys wait for its marker. The committed reads remain the authority:
they pass the same offsets later, and whenever they are ahead, or compaction is, the second reader starts again. The higher offset wins, as in compaction.

If a transaction without a marker has a newer record of the key, the lookup asks its coordinator. After a commit it waits for the marker, and looks again.

| Rejected | Why |
|---|---|
| Acknowledge a commit after its markers | A fourth sequential commit for every transaction, and EndTxn would fail with any one partition |
| Refuse lookups while a transaction is open | Most partitions of a transactional pipeline always have one |
| One reader without isolation | It would need every abort marker, which compaction purges |

**Cost.** An index reads the records behind an open transaction twice. A key that an open transaction has written costs a call to the coordinator and a second confirmation, and gets 503 without one.
The keys of open transactions may fill three quarters of the indexes' memory. If some did not fit, older keys get 429 from that commit until the stable end passes it.
During a rolling upgrade, a node of 0.5.0 answers 503 at its timeout for a record behind an open transaction.

**Test.** `TestGetSeesAcknowledgedRecordsBehindAnOpenTransaction` and `TestLatestRecordWaitsForTheMarkerOfACommit`.

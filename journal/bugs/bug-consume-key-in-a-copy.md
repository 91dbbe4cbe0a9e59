# `consume --key` printed nothing in the copy of a grown topic

**Found by:** a model that had not written the code, copying topics.

**Symptom:** The copy held the key, and the command succeeded without output.

**Cause:** The copy keeps each record's partition, but not the earlier partition counts from which the key's partitions are computed.

**Fix:** Partial. If the key's partitions have no match, the command reads the others, as `get` does. A key that also has records in its current partition, and a read with
`--from` or `--follow`, still need `--all-groups`, which the command says on every run.

**Rejected:** Always reading every partition multiplies the cost of each query, and fails it for an unrelated partition.

**Cost:** A query without a match reads the whole topic.

**Test:** `TestConsumeFindsAKeyInTheCopyOfAGrownTopic`.

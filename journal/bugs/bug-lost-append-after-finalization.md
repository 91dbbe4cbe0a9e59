# An append lost before finalization is acknowledged after it

**Found by:** a model that had not written the code, testing the fixes of producers' retries.

**Symptom:** An HTTP retry got the offset of a record that `group recover` had given up.

**Cause:** At cluster version 4, named retries relied on [the replicated ranges](bug-retry-of-lost-append.md), which lack
earlier losses.

**Fix:** The leader looks for the batch in the log at every version, also when it answers for a previous partition or
for an append that the settings now refuse.

**Cost:** A named retry may need a disk read, and is refused retriably while the leader cannot read that offset.

**Test:** `TestNamedAppendLostBeforeFinalizationIsNotAcknowledgedAfterIt`.

# An append that waited during a recovery was written twice

**Found by:** a model that had not written the code, testing [the fix for cached bounds](bug-cached-bound-outlives-forgotten-growth.md). Release 0.3.0 has it too.

**Symptom:** A node checked a named append against the key's previous partition, and was then cut off. Within the append's timeout, a metadata recovery forgot
the growth, the producer retried through another node, the growth was repeated, and the node reconnected. 140 of 146 appends were stored twice.

**Cause:** Only an append that relied on a cached bound named its catalog generation. An uncached bound expires in the same way while the append waits.

**Fix:** Every append with a previous partition names the generation. After a refusal, the sender asks the previous partitions again; if its new catalog has
none, it names no generation. On real processes, all 147 waiting appends were then answered as duplicates.

**Cost:** A node that missed a recovery has such appends refused until it has the new catalog. Peers provide it without a metadata majority: in that state,
the first eight appends after a reconnection took 0.15 s in total. The limits of the fix for cached bounds apply here too.

**Tests:** `TestAppendThatWaitsDuringARecoveryIsWrittenOnce`, `TestRepeatedAttemptWithoutPreviousPartitionsHasNoBoundGeneration`.

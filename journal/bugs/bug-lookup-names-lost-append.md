# A producer's lookup named an append that a recovery had given up

**Found by** a model that had not written the code, testing the fixes for retries.

**Symptom.** After `group recover` gave up a damaged range, `GET /producers/ID` returned the sequence and offset of an append in it. A device that
resumed after that sequence skipped the event.

**Cause.** The lookup read the producer's state without the group's lost ranges, which only retries consulted.

**Fix.** It returns the latest remembered append outside those ranges, in earlier partitions of a key too. If none is left, it returns the sequence
before the oldest lost one and offset -1, or 404 if the producer had no other append.

**Regressions.** Another such model showed that the first fix looped for ever on the event loop if a lost sequence had been written again and was lost
again, and that new content after the reported sequence got 409. The search is now one pass, and such an append is written.

**Limit.** Only cluster version 4 lists lost ranges. After an earlier recovery, repeating the append shows whether it is stored.

**Tests.** `TestProducerLookupNamesNoLostAppend`, `TestProducerWhoseOnlyAppendIsLostIsUnknown`, `TestProducerResumesAfterItsLastStoredAppend`.

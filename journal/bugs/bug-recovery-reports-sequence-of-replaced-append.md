# A recovery reports the sequence of a replaced append

**Found by:** a model that had not written the code, testing recoveries.

**Symptom:** A deposed leader held ten uncommitted appends of one named producer, and the source's WAL had lost the next election.
After `group recover`, the producer's lookup gave a sequence that was never stored, and its retry got `sequence_too_old`.

**Cause:** The donor applied its uncommitted batches beyond the shared offsets, because the source's history showed the old term at the skipped indexes.
They filled the producer's window, whose truncation then left a floor above the first of them.

**Fix:** The donor stops at the first batch that is not shared. A salvage that has already applied such batches keeps the floor below their sequences.

**Cost:** A salvage remembers each named append that it applies without a stored commit.

**Test:** `TestSharedStateHasNoSequenceOfAReplacedAppend`.

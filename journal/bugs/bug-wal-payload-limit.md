# The limits allowed a WAL payload over 2 GiB

**Found by:** the model that wrote the code, which listed it in this journal.

**Symptom:** It would stop the node. It was never observed.

**Cause:** Every bound on the records in a base had a cap, except that on uncommitted entries, a sixteenth of the memory
limit.

**Fix:** That is capped at 512 MiB.

**Cost and limits:** The test checks the arithmetic, and writes no such payload. It leaves about 500 MiB for producer
state.

**Test:** `TestLargestBaseFitsAWALPayload`.

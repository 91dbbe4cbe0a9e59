# A committed read behind many aborted batches overflows the stack

**Found by** a model that had not written the code, testing transactions.

**Symptom.** One read with a limit of 100 bytes, at 490,000 aborted batches that were still in memory, ended the node.

**Cause.** A read that has found only aborted batches repeats itself. From memory no step waits, so each repetition was a nested call, and all ran in one task of the loop.

**Fix.** A read counts what it collects, and 1 KiB for each part and repetition. After 256 KiB it continues in a later task, which bounds both the stack and the time for which it holds the loop.
The reads of pages of the aborted index were the same kind of recursion, and use the same counter. So does the scan for a fetch's minimum size, which each repetition made again.
Each repetition also added 5 ms to the deadline, which would have been 40 minutes here; the delay is now added once.

The other repetitions of the read path are bounded: shared retry searches by 256, and the queues of searches and cold reads are loops.

**Rejected.** A later task for every repetition: a busy node has about 1,000 cycles a second, so this read would take eight minutes.

**Cost.** None measured.

**Test.** `TestStackOfAReadDoesNotGrowWithTheAbortedBatches`, which saw 4,028 frames for 1,000 batches before.

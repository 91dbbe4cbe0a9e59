# A retry ended the backfill of a file whose read hung

**Found by** a model that had not written the code, testing disks.

**Symptom.** Reads of one page near the end of a segment hung on a follower behind a link of 1.5 Mbit/s. The file was never replaced, and the replica did not compact.

**Cause.** After 5 s, the scrubber read the start of the suspended range, and served the file again. Backfill had not yet reached the page.
Each new pass hung there, until the node had its maximum of abandoned passes.

**Fix.** For a range that a hung read has suspended, the retry waits for 20 s after each progress of the backfill, and on a follower also after the suspension.

**Failed attempt.** With progress as the only reason to wait, the first chunk from a slow source came after the retry.

**Rejected.** A retry of the page that hangs would keep the whole file from its readers if no replica can supply it.

**Cost.** On a follower, such a gap lasts for 20 s instead of 5 s if no source fills it. A backfill that takes over 20 s for one chunk is still ended.

**Test.** `TestSlowBackfillReplacesTheWholeFileOfAHungRead`.

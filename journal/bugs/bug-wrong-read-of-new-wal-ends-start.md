# One wrong read of a new WAL ended the start

**Found by.** The simulator, with the loss of data directories made more frequent.

**How it showed.** A node that had just created an incarnation exited with "no valid WAL record at offset 0". Its next start would have read the WAL again, so nothing was lost.

**Cause.** Damage counts only once two reads agree, but the replay after the creation read once.

**Fix.** That replay is repeated once after damage. It has no cost.

**Test.** `TestOneWrongReadOfANewWALFailsNoStart`.

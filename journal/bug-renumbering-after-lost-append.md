# A refused retry of a lost batch can duplicate the next one

**Found by:** a model that had not written the code, testing the fixes of producers' retries.

**Symptom:** None on a real client yet. A recovery gives up one batch and keeps its successor, and the client has the
outcome of neither. The first retry gets `INVALID_RECORD`, after which Java sends the successor in a new epoch.

**Cause:** [A batch in a new epoch is new](bug-resend-in-new-epoch.md).

**Fix:** Open. Every other answer is worse: success is a loss, writing the batch breaks its producer's order, and a
retriable error never ends.

**Cost:** None.

**Test:** `TestBatchAfterALostOneIsNotWrittenAgainInANewEpoch`, an expected failure.

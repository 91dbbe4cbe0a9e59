# A refused retry of a lost batch can duplicate the next one

**Found by:** a model that had not written the code, testing the fixes of producers' retries.

**Symptom:** None on a real client yet. A recovery gives up one batch and keeps its successor, and the client has the
outcome of neither. The first retry gets `INVALID_RECORD`, after which Java sends the successor in a new epoch.

**Cause:** [A batch in a new epoch is new](bug-resend-in-new-epoch.md).

**Fix:** None is possible without breaking another promise. The retry of the lost batch has four possible answers:

| Answer | Result |
|---|---|
| Success, without a write | An acknowledged record is missing |
| Success, with a write | The batch follows its successor. In a compacted topic, the older value of a key then wins for good |
| A retriable error | It never ends, or ends as a final error at the client's delivery timeout |
| A final error | The client continues in a new epoch |

The first batch of that epoch cannot be taken for the successor by its content either. Suppose that the lost batch got `REQUEST_TIMED_OUT`, the
successor was acknowledged, and the application then sent an equal record with the same timestamp. The log and the requests are the same in both
cases, and in this one the batch must be written. A duplicate is the only outcome that a consumer can repair.

**Cost:** None.

**Test:** `TestBatchAfterALostOneIsNotWrittenAgainInANewEpoch`, an expected failure.

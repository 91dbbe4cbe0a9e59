# After a recovery, an old retry of a stored batch is reported as invalid

**Found by** a model that had not written the code, testing recovery. It was a lead, reproduced in virtual time.

**Symptom.** A recovery lost a producer's sequence 2, and the producer continued at 3. Retries of the stored batches 0 and 1 then got
`INVALID_RECORD`, which tells an application that they were not written.

**Cause.** The log is searched only for sequences within the producer's count of consecutive ones, and that count starts again after a skipped
sequence. The search itself, which was suspected first, passes an abandoned range correctly.

**Fix.** In a group that has been recovered, every batch behind the producer's window is compared with the log.

**Cost.** A retry of the lost batch reads the whole log before the window, and then gets `INVALID_RECORD`.

**Regression.** The first fix answered it with `REQUEST_TIMED_OUT`, like a batch that retention or compaction has removed. Another such model showed that
franz-go then repeated it without end and wrote nothing more.

**Open.** The search cannot tell the two apart, so a stored batch before the skipped sequence still gets `INVALID_RECORD` once it has been removed.
`TestRemovedBatchBeforeALostSequenceIsNotReportedInvalid` is an expected failure.

**Tests.** `TestOldRetryIsFoundBeforeSequencesThatARecoveryHasLost`. `TestOldRetryIsFoundBehindAnAbandonedRange` passes without the fix too.

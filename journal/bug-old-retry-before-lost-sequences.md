# After a recovery, an old retry of a stored batch is reported as invalid

**Found by** a model that had not written the code, testing recovery. It was a lead, reproduced in virtual time.

**Symptom.** A recovery lost a producer's sequence 2, and the producer continued at 3. Retries of the stored batches 0 and 1 then got
`INVALID_RECORD`, which tells an application that they were not written.

**Cause.** The log is searched only for sequences within the producer's count of consecutive ones, and that count starts again after a skipped
sequence. The search itself, which was suspected first, passes an abandoned range correctly.

**Fix.** In a group that has been recovered, every batch behind the producer's window is compared with the log.

**Cost.** A retry of the lost batch reads the whole log before the window, and then gets `REQUEST_TIMED_OUT` instead of `INVALID_RECORD`, because
the search cannot tell it from a batch that retention or compaction has removed.

**Tests.** `TestOldRetryIsFoundBeforeSequencesThatARecoveryHasLost`. `TestOldRetryIsFoundBehindAnAbandonedRange` passes without the fix too.

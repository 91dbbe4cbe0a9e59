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

**Second fix.** The search cannot tell the two apart, so a stored batch before the skipped sequence still got `INVALID_RECORD` once it had been removed. From cluster
version 4, a producer's state keeps the range of sequences that it had stored before its last skip, and a batch in it is answered like any other old retry. The range
is an element of the list of abandoned batches, because earlier builds of that version reject a new field. They keep no range, and answer as before.

**Open.** The wrong answer remains before an earlier skip, in a state that was rebuilt from the log, and if the producer has abandoned four batches. Bounded
state cannot hold every skip, and more ranges in that list would fill it, which costs resends. A client skips only once it has an outcome for all earlier batches.

**Failed attempt.** Every batch before the last skip was answered like an old retry, which needs no further state. The stored batch then got `REQUEST_TIMED_OUT`, but so did the one
that the earlier skip had lost. A damaged WAL can lose two of a client's batches in flight, so the regression above could return. The attempt was discarded.

**Tests.** `TestOldRetryIsFoundBeforeSequencesThatARecoveryHasLost`, `TestRemovedBatchBeforeALostSequenceIsNotReportedInvalid`.
`TestOldRetryIsFoundBehindAnAbandonedRange` passes without the fix too. `TestRemovedBatchBeforeTwoSkipsIsNotReportedInvalid` is an expected failure.

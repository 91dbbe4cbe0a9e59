# A lost range behind an open transaction failed every backup

**Found by** a model that had not written the code, testing the operator's tools.

**How it showed.** A transaction was open, and `group recover --accept-loss` gave up a later offset of its partition. Until the transaction ended, `backup create` failed with "compaction overtakes the copy", in a topic that is never compacted.

**Cause.** The empty block of a lost range has its end as its compaction point. A backup refuses a compaction point beyond the first open transaction, because a restore aborts that transaction, and its records may have replaced others.
A lost range has replaced nothing.

**Fix.** A chunk also records its highest point without such blocks, and the check uses that.

**Rejected.** Leaving those blocks out of the chunk's `compaction_point`: by that field, the next backup knows that an unreported loss is already in its predecessor. Keeping the new value only in memory: the next incremental backup would fail.

**Cost.** The manifest's optional `max_pass_point`, written only for a chunk with a lost range. Release 0.5.0 ignores it.

**Tests.** `TestLostRangeBehindAnOpenTransactionIsNoCompaction`, and `TestCompactionBeyondAnOpenTransactionFailsTheCopy` for the refusal that must stay.

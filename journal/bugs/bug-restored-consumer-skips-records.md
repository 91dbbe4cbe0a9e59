# A restored consumer skipped records

**Found by.** A model that had not written the code, testing backups.

**How it showed.** Retention passed a consumer's backed-up offset during the backup. After the restore, the client reset to the
log end.

**Cause.** Offsets are captured before the records.

**Fix.** OffsetFetch raises an offset from before the restore's end to the current log start. Capturing offsets last was rejected:
a pipeline's outputs would then lack inputs that count as consumed. Raising them once would not do either, because retention by
time continues.

**Cost.** Such a fetch asks the leaders, and is refused retriably while one of its groups has no running replica. A consumer that
retention had really passed before the backup gets no out-of-range error.

**Tests.** `TestRestoredOffsetIsNotBelowTheLogStart`.

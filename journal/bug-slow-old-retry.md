# Searches for old retries time out

**Found by:** the audit.

**Symptom:** Under load, a retry behind its producer's last five batches was refused retriably for up to 18 s.

**Cause:** Its search reads the log through the I/O scheduler.

**Fix:** Open, and not attempted again; [the earlier attempts](kafka-sequences.md) either acknowledged unwritten records
or never finished. Each repeated request continues the search. A client with at most five batches in flight needs none.

**Cost:** None.

**Test:** `TestOldRetryIsAnsweredWithinItsTimeoutOnASlowDisk`, an expected failure.

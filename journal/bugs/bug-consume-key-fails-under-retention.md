# `consume --key` failed on a topic with active retention

**Found by** a model that had not written the code, testing [the search of all partitions](bug-consume-key-in-a-copy.md).

**Symptom.** With `retention.ms=15000` and 100 partitions, 9 and 3 of 20 runs ended with "the output is incomplete".

**Cause.** The command fixed the start of the key's own partitions, and read them only after it had searched all others. Retention passed that start meanwhile.

**Fix.** It reads up to 64 MiB of the key's records before that search, and prints them after it. That left 3 failures in 40 runs, so the search now also fixes and reads
each other partition's start in one request. Then none of 40 failed.

**Rejected.** Fixing the start later would hide a deletion. Printing them first would put a copied topic's newer records before its older ones.

**Cost.** That memory, and the first output waits for that read.

**Test.** `TestConsumeKeyReadsItsOwnGroupBeforeRetentionPassesIt`.

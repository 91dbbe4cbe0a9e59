# Replicas without a quorum kept the disk busy

**Found by:** the model that wrote the code, which listed it in this journal.

**Symptom:** One uncommitted entry of 64 KiB caused 13.9 MB of writes a minute, with a WAL target of that size.

**Cause:** Each base repeats the uncommitted entries, and was large enough to make the next one due.

**Fix:** Entries that two bases in a row repeat stretch the WAL's target. The same minute writes 0.35 MB.

**Cost and limits:** Such a node can have a longer WAL. On a full disk the target is not stretched, so the rewrites
may remain; one attempt did not show them.

**Test:** `TestUncommittedEntriesAreNotRewrittenForEver`.

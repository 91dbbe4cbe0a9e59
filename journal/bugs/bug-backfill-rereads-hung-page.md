# Backfill retries of a hung page stalled the reads of other topics

**Found by** a model that had not written the code, testing the fixes for hung reads.

**Symptom.** The same page hung on three replicas during a compaction. Once the followers had suspended their files, 66 reads of another topic
on the leader took 4.5 s each, and the leader went from 11 to 42 threads. No record was lost.

**Cause.** The followers [backfill the suspended range](bug-hung-compaction-read.md) from the leader. Each stream timed out, and the next one read
the hung page again. Each such read held the disk's read window for five seconds, and only 32 hung reads can leave that window.

**Fix.** While the read of a closed stream is pending, a source starts no other read of that replica at that offset. The stream waits, and continues
when the read returns. The read is still repeated after one minute, then after 9 and 81 minutes and so on, because the file may have been replaced.
On real processes, two reads were slow, the leader had 14 threads, and all replicas were in step 15 s after the hang ended.

**Cost.** The first read and each repeat still stall other reads for five seconds. If one read never returns although a repeat would, a receiver
without another source waits for the next repeat. A read slower than the stream's timeout delays its successor: in virtual time, two receivers
got their first chunk after 36 s instead of 30 s with reads of 10 s, and after 151 s instead of 38 s with reads of 15 s.

**Tests.** `TestHungReadIsRepeatedWithBackoff` fails without the fix. `TestBackfillFinishesWhileAnEarlierReadIsHung` and
`TestSlowReadsServeTwoReceiversOfTheSameRange` check that the delay does not stop backfill.

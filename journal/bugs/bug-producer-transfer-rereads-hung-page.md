# Retried transfers of a hung producer file stalled the reads of other topics

**Found by** a model that looked for other instances of [backfill's rereads of a hung page](bug-backfill-rereads-hung-page.md).

**Symptom.** A page of a producer file hung on two replicas while the third, with an empty disk, asked for it. In four minutes the leader
collected 12 blocked threads, one every 20 s, and 24 reads of another topic took over a second. No record was lost.

**Cause.** The receiver repeats its request after ten seconds, and the source started a read for each. Each such read held the disk's read
window for five seconds, and only 32 hung reads can leave that window.

**Fix.** Requests for the same chunk share its pending read, which is safe because producer files are immutable. The read is repeated with
backfill's backoff (`iosched.IsRereadDue`). On real processes, two threads were blocked and four reads were slow.

**Cost and limits.** If one read never returns although a repeat would, a receiver without another source waits for the next repeat.
The reads of a recovery's copies are not shared; they take no part of the read window.

**Test.** `TestRequestsForAHungChunkShareItsRead`.

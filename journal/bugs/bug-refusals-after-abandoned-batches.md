# Every batch is refused once after two cancelled bursts

**Found by:** a model that had not written the code, testing the fixes of producers' retries.

**Symptom:** franz-go 1.20 wrote one record per 5 s to a healthy cluster, and every second one timed out.

**Cause:** [A full list of abandoned batches](bug-delayed-abandoned-batch.md) demanded a resend of every batch below its
highest sequence.

**Fix:** A batch needs none on the connection that carried its producer's last append. A client sends no abandoned batch
after its replacement, and a connection keeps that order.

**Cost:** One resend per new connection remains within those sequences.

**Test:** `TestConnectionNeedsOneResendAfterManyAbandonedBatches`.

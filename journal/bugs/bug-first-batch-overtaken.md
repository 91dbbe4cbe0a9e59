# A new producer's second batch overtakes its first

**Found by:** a model that had not written the code, reproducing the limits that the journal and the documents admitted.

**Symptom:** Java's first batch went to the old leader and its second to the new one, which wrote it.

**Cause:** A producer that might have been forgotten could resume at any sequence, unless the same connection had seen a
refusal.

**Fix:** It resumes only with a resend. Requiring that on one connection stopped a simulated client that reconnects for
each retry, so the node counts a resend on any.

**Cost:** One retry per forgotten producer.

**Test:** `TestBatchOfAForgottenProducerDoesNotOvertakeARefusedOne`.

# HTTP reads failed after a half-close

**Found by:** a model that had not written the code, testing clients.

**Symptom:** A client that shut down its sending side got 503 for a topic description and for a local read with `min_offset`.

**Cause:** net/http cancels a request's context at the end of the input, which ended the wait for a confirmation.

**Fix:** Confirmations of topics and denials, and `/readyz`, use only their own timeouts. Password checks and admin reads outlast the cancellation.

**Cost:** For a client that has left, a password check waits up to 0.5 s longer and an admin read up to 30 s. Other admin requests,
tails and retries within the node still end at a half-close, which looks like a close.

**Test:** `TestHalfClosedClientGetsTheSameStatus`.

# An isolated leader discarded `acks=0` input uncounted

**Found by** a model that had not written the code, testing the fixes for `acks=0`.

**Symptom.** At 5 MB/s, about 500 records were neither stored nor counted when their leader was cut off.

**Cause.** The stalled appends left input in the socket, and an isolated node aborted every connection.

**Fix.** It closes a connection with `acks=0` as after a dropped batch: it reads and counts what has arrived.

**Test.** `TestIsolationDiscardsNoRequestWithAcksZero`.

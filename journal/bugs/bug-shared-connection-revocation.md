# A shared HTTP/2 connection watches only its latest user

**Found by:** a model that had not written the code, reading it.

**Symptom:** A revoked user's open request stayed open once another user had sent one on the connection.

**Cause:** A connection had one watch.

**Fix:** Each HTTP/2 request has its own while it runs.

**Test:** `TestRevocationClosesAConnectionThatAnotherUserShares`.

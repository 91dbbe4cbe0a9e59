# Records with acks=0 behind another revoked request were dropped uncounted

**Found by:** a model that had not written the code, testing recent fixes. Release 0.3.0 has it too.

**Symptom:** Slow connections mixed acks=0 with large acks=all requests under a memory limit of 64 MiB. 70 of 240 records with acks=0 were neither stored nor counted.

**Cause:** A revocation reset the connection unless the revoked request itself had acks=0.

**Fix:** If the connection has used acks=0, the node skips the rest of the revoked request, closes its output and admits only the later requests with acks=0.
On real processes, with and without TLS, all 240 records were then stored or counted.

**Cost:** Such a client learns of the revocation only once it has sent the whole request. The memory is released at once.

**Limits:** A connection that has not yet used acks=0 is still reset, which discards a first such request behind the revoked one.

**Tests:** `TestAcksZeroBatchBehindARevokedUploadIsStored`. `TestFirstAcksZeroBatchBehindARevokedUploadIsStoredOrCounted` is an expected failure.

# A revoked `acks=0` upload was not counted as dropped

**Found by** a model that had not written the code, reading the connection resets, as a lead that another reproduced on three nodes.

**Symptom.** Clients sent 42 records of 900 kB with `acks=0`, most at 100 kB/s, to a node with a memory limit of 64 MiB. 34 were stored, and none was counted.

**Cause.** A slow upload loses its memory to waiting ones, and its connection is reset. Only complete requests were counted.

**Fix.** Such an upload counts as one dropped record. The rerun stored 37 and counted 5. Exempting it from the reset would let slow clients block all appends.

**Limits.** The count is a lower bound, because the rest of the request never arrives. A reset for an unread response still discards
the requests behind it uncounted; that was not tried on real processes. It takes a client that produces with `acks=0` on a connection whose large
response it does not read, while the node is short of memory. The reset frees that memory and destroys the input. Counting any unread input as a record would
raise a critical alert for other requests too. Ending only the write and reading on was not tried.

**Test.** `TestRevokedUploadWithAcksZeroCountsAsDropped`. `TestBatchBehindARevokedResponseIsStoredOrCounted` is an expected failure.

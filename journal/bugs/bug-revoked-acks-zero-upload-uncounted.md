# A revoked `acks=0` upload was not counted as dropped

**Found by** a model that had not written the code, reading the connection resets, as a lead that another reproduced on three nodes.

**Symptom.** Clients sent 42 records of 900 kB with `acks=0`, most at 100 kB/s, to a node with a memory limit of 64 MiB. 34 were stored, and none was counted.

**Cause.** A slow upload loses its memory to waiting ones, and its connection is reset. Only complete requests were counted.

**Fix.** Such an upload counts as one dropped record. The rerun stored 37 and counted 5. Exempting it from the reset would let slow clients block all appends.

**Limits.** That count was a lower bound, and the reset [still discarded later requests](bug-revoked-transfer-discards-acks-zero-input.md).

**Test.** `TestRevokedUploadWithAcksZeroCountsAsDropped`.

# A revoked transfer discarded `acks=0` input uncounted

**Found by** a model that had not written the code, checking histories under disk stalls, and by the author of [an earlier fix](bug-revoked-acks-zero-upload-uncounted.md).

**Symptom.** Records on nodes with a memory limit of 64 MiB, in one run each:

| Trigger | Sent | Stored + counted, before | After |
|---|---|---|---|
| Slow uploads, with small requests behind them | 600 | 495 + 7 | 500 + 100 |
| Batches behind unread Fetch responses | 100 | 0 + 0 | 90 + 10 |
| Disk stalls, with TLS | 3,000 | 2,988 + 4 | 2,997 + 3 |

**Cause.** A transfer that lost its memory reset its connection, which destroyed all that the client had written. Any other failed response also ended the reader.

**Fix.** A revoked response closes only the output. After any failed response, the reader admits the remaining requests with `acks=0`, as after a refused Metadata request.
A revoked upload with `acks=0` releases its memory, and its remainder passes through a buffer of 4 KiB, in which each batch's records are counted.
The output closes as after any dropped batch, and later requests are served.

**Cost and limits.** Such a connection lasts for at least 5 s more. A disk stall can still get a fast client's upload revoked; that cause was not investigated.
As after a refused Metadata request, a connection that has not used `acks=0` is reset if its next Produce expects a response or has not arrived.

**Tests.** `TestRevokedUploadWithAcksZeroDropsExactlyItsRecords`, `TestBatchBehindAnUnreadFetchResponseIsStored`, `TestBatchBehindARevokedResponseIsStoredOrCounted`.

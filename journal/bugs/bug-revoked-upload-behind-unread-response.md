# A revoked upload kept its memory behind an unread response

**Found by:** a model that had not written the code, testing recent fixes. It is a regression of
[the fix for discarded acks=0 input](bug-revoked-transfer-discards-acks-zero-input.md); no release has it.

**Symptom:** Five producers left a large response unread and stalled within their next upload. With a memory limit of 64 MiB, another producer waited 29 s.

**Cause:** A revocation only expired the read deadline. The reader was waiting for the output backlog, which ignores that deadline.

**Fix:** With a backlog, the revocation also shuts down the socket's output. On real processes the wait is now 0.2 s.

**Cost:** Such a connection loses its unread responses, even if the revoked request has acks=0. Release 0.3.0 reset it.

**Test:** `TestRevokedUploadBehindAnUnreadResponseReleasesItsMemory`.

# A retry is written twice after its user is revoked

**Found by:** a model that had not written the code, reproducing the limits that the journal and the documents admitted.

**Symptom:** A device got a new login and repeated its last append, which was stored again.

**Cause:** A released name's next owner started without any state.

**Fix:** An append with the epoch, sequence and content of one of the name's last five is a duplicate. Any other starts
the name anew, as before.

**Cost:** The next owner can confirm a guess of such an append.

**Test:** `TestRetryOfARevokedOwnersAppendIsADuplicate`.

# A retry is written twice after its user is revoked

**Found by:** a model that had not written the code, reproducing the limits that the journal and the documents admitted.

**Symptom:** A device got a new login and repeated its last append, which was stored again.

**Cause:** A released name's next owner started without any state.

**Fix:** An append with the epoch, sequence and content of one of the name's last five is refused if its user has the
revoked one's name. Any other starts the name anew, as before. Calling it a duplicate
[lost a new event](bug-released-name-false-duplicate.md).

**Cost:** The re-created user can confirm a guess of such an append.

**Test:** `TestCopyOfARevokedOwnersAppendIsRefusedOnlyForTheSameUser`.

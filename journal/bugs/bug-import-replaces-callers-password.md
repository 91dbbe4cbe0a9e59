# `user import` stopped after it had replaced its caller's password

**Found by:** a model that had not written the code, reading the user commands. Another reproduced it on real processes.

**Symptom:** An import of 701 users, of whom the first ran the command, stopped after 500 with "unknown user or wrong password".

**Cause:** The first page replaced the password with which the next page was sent.

**Fix:** The caller is stored last. An import that stops earlier can thus be repeated with the old password.

**Cost:** None.

**Test:** `TestImportOfSeveralPagesMayReplaceTheCallersPassword`.

# A topic takes appends after its deletion, during a move

**Found by:** a model that had not written the code, testing membership changes.

**Symptom:** A deletion succeeded while two voters without a link to the metadata leader went on committing.

**Cause:** The four voters of a joint membership were counted as one set. Two of them are a majority of each side, but
not of the four.

**Fix:** Each side must lose its majority. That is stricter than the loss of the joint quorum, because the entry that
ends the joint membership may already be in a log.

**Test:** `TestDeletionCountsEachSideOfAJointMembership`.

# A deleted topic's name stays reserved

**Found by:** the developers, who documented it; a model that had not written the code, reproduced it.

**Symptom:** With one voter down for good, a restart of another kept the name reserved until the first was
decommissioned.

**Cause:** Only the process that had removed the replica could confirm, because a second process with that node ID might
hold it.

**Fix:** The deletion stores the incarnation of each voter, and any process in that directory confirms. A deletion whose
release of the name fails now has an unknown outcome; it used to succeed.

**Test:** `TestVoterConfirmsADeletionAfterItsRestart`, `TestDeletionWhoseNameStaysReservedHasAnUnknownOutcome`.

# A deleted topic's name stays reserved

**Found by:** the developers, who documented it; a model that had not written the code, reproduced it.

**Symptom:** With one voter down for good, a restart of another kept the name reserved until the first was
decommissioned.

**Cause:** Only the process that had removed the replica could confirm, because a second process with that node ID might
hold it.

**Fix:** The deletion stores the incarnation of each voter, and any process in that directory confirms. A deletion whose
release of the name fails now has an unknown outcome; it used to succeed.

**Test:** `TestVoterConfirmsADeletionAfterItsRestart`, `TestDeletionWhoseNameStaysReservedHasAnUnknownOutcome`.

**Second cause:** Only a group's leader announces its voters. A metadata leader that had restarted since then recorded every node as a
voter set of its own, so one dead node kept the name reserved. On real processes that happened in 1 of 25 runs that deleted the topic
directly after starting the second voter, and in 3 of 3, also with release 0.4.0, once the restarted voter led the metadata group.

**Second fix:** The deletion first asks the voters of such groups. It uses a membership that a majority of its voters report as both their latest and committed, because
no later one can have committed without one of them. Trusting the catalog's placement is unsafe during a move, and refusing the deletion would remove the way out for a group that cannot elect.

**Cost and limit:** One more round of calls, only for such groups. Every node is still awaited if the group is moving, or a group of `__consumer_offsets` has lost its majority.

**Tests:** `TestDeletionWithoutAnAnnouncedMembershipFreesTheName`, `TestSurveyedMembershipNeedsAMajorityOfItsOwnVoters`.

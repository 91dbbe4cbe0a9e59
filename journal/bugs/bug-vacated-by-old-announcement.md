# A decommission ends on an old announcement

**Found by:** a model that had not written the code, reading it.

**Symptom:** A node could count as vacated while a group whose leader was unreachable had since moved to it.

**Cause:** The last announcement was taken for the membership.

**Fix:** No node is vacated while such a group's announcement differs from its placement. A group that moved there and
was placed back, both unannounced, still looks settled; requiring a leader for every group would let one offline group
block every decommission.

**Cost:** A decommission waits for the leaders of moving groups.

**Test:** `TestOldAnnouncementOfAMovingGroupVacatesNoNode`.

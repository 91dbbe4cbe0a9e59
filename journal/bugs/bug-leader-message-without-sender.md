# A leader's message without a sender crashed a follower

**Found by:** `FuzzPeerFrame`, in a CI run.

**Symptom:** A nil pointer panic on a replica that knew no leader. No node sends such a message, so it was not seen on real processes.

**Cause:** A follower's `leaderID` is 0 while it has no leader. A message from replica ID 0 thus seemed to come from the known leader, whose link was never set.

**Fix:** `Group.Step` ignores a leader's message from ID 0.

**Cost:** None.

**Test:** The input `8dd0cb12f37cb770` of `FuzzPeerFrame`.

# `PacelogLeadershipUnstable` divided by zero

**Found by:** a model that had not written the code, reading it.

**Symptom:** It fired after a few changes when few or no groups had a leader.

**Cause:** It divided by the groups that are led now.

**Fix:** It divides by the period's maximum, if that is positive.

**Test:** `alerts_test.yml`.

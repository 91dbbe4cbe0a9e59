# A survivor was listed as in step without a leader

**Found by:** a model that had not written the code, using the dashboard in a browser.

**Symptom:** The dashboard and `topic describe` both listed it.

**Cause:** The list came from the last leader's announcement.

**Fix:** A leaderless group lists none.

**Test:** `TestNoReplicaOfALeaderlessGroupIsInStep`.

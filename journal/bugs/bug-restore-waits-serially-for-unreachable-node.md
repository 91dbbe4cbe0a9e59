# A restore waited for a powered-off node one group at a time

**Found by:** a model that had not written the code, testing earlier fixes.

**Symptom:** After a host lost power and was decommissioned, the repeated restore of 120 groups took 149 s instead of 38 s.

**Cause:** A regression from [the fix for slow uplinks](bug-restore-fails-on-slow-uplink.md). A dial that ended with `EHOSTUNREACH`
after up to 3 s counted as a refused upload, and was repeated while all other uploads paused.

**Fix:** An error of `connect` or of name resolution is not repeated that way, because other uploads cannot have made the node refuse.

**Cost:** None.

**Test:** `TestDialErrorIsNotRepeatedExclusively`.

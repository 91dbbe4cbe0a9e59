# A decommission that a lost range blocked gave no reason

**Found by** a model that had not written the code, testing damaged disks.

**Symptom.** `node decommission` waited without a `stalled:` line.

**Cause.** The reasons included the problems of the receiving nodes, but only a group's leader reports a gap that no live replica can fill.

**Fix.** The reasons name the groups whose leader has such a gap, and `group recover`.

**Test.** `TestDecommissionNamesALostRange`.

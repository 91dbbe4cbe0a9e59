# A move hid an unready node

**Found by:** a model that had not written the code, reading it.

**Symptom:** The status was healthy.

**Cause:** Any receiver of a move was excused.

**Fix:** It is excused only if its reason is replicas that are not in step.

**Test:** `TestMoveHidesNoRackMajorityAndNoOtherReasonForUnreadiness`.

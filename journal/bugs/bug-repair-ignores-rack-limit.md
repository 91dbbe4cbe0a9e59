# A repair ignored the rack limit

**Found by:** a model that had not written the code, reading it.

**Symptom:** With two nodes decommissioning and one receiver down, a placement had two of three replicas in one rack.

**Cause:** `planRepair` kept the first leaving replica, even if its rack had just received the new one.

**Fix:** It keeps one that fits the limit, and never exceeds the limit by more than the group already does.

**Test:** `TestRepairWithOneReceiverDownKeepsTheRackLimit`.

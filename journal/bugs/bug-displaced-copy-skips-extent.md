# One damaged block kept its neighbours out of a displaced copy

**Status:** fixed.

**Found by:** a model that read the recovery's code. A unit test reproduced it; it was not run on real processes.

**Symptom:** A returning node saves the quarantined records that a recovery has replaced. With one damaged block of five in a segment, it saved none, and the quarantine could then be deleted.

**Cause:** After a read that met damage, the copy continued behind the whole part of the segment.

**Fix:** The store drops only the damaged range, so the copy reads the same part again. If the store has dropped nothing, it first repeats the read for one block.

**Cost:** None.

**Test:** `TestDamagedBlockOfAQuarantinedStoreCostsNoOtherRecord`.

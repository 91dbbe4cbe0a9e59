# A snapshot of a sole voter led before its witnesses had connected

**Found by.** A model that had not written the code, testing the fixes of recovery and backup.

**How it showed.** A device snapshot predated the growth from one replica to three. At a round trip of 400 ms, one offset was acknowledged twice.

**Cause.** A restarted replica waited only for connecting voters of its own membership, and had none.

**Fix.** A sole voter waits for every peer that is still connecting, for at most 5 s.

**Cost.** While a peer's host is silent, a restarted node serves its groups with one replica after the dial timeout of 2 s instead of 0.3 s.

**Test.** `TestSnapshotOfASoleVoterWaitsForConnectingWitnesses`.

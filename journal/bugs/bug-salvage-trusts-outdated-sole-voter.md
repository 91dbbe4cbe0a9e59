# A salvage takes a replica for the sole voter after others were added

**Found by:** a model that had not written the code, with a property test of repeated recoveries. It was not reproduced on real processes.

**Symptom:** The WAL writes that added voters to a recovered group were damaged, and so was a later election. A recovery kept a record that this election had replaced.

**Cause:** The salvage keeps a sole voter's uncommitted entries across a lost election, and took the membership from before the skipped entries.

**Fix:** It does so only if too few writes were skipped to have added a voter. That takes one write after a learner has joined, and otherwise two.

**Cost:** A single replica with two skipped writes and a lost election gives up the entries before that election whose commit it had not stored. The plan names them.

**Test:** `TestSalvageThatLostTheAdditionOfVotersKeepsNoReplacedRecord`.

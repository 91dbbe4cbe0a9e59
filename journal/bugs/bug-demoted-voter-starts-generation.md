# The demotion of a metadata voter started a catalog generation

**Found by:** a model that had not written the code, testing [the fix for abandoned catalogs](bug-abandoned-catalog-outranks-settings.md), which caused it. No release has it.

**Symptom:** After one recovery of the metadata group, each decommission of a metadata voter started a generation. In a mixed cluster, a shorter
`retention.ms` that a node of 0.3.0 then acknowledged had no effect.

**Cause:** A demoted voter is removed and added again as a learner, and its tombstone looked like that of an abandoned recovery. In the new generation,
every stored setting counts as possibly lost until a command names it, and 0.3.0 names none.

**Fix:** A removal by a membership of the same recovery requires no generation.

**Cost and limits:** That is remembered in memory, so a restart between the removal and the new replica still starts one. After any second generation,
a shorter retention must still be set through an upgraded node. Its request cannot be told from one that merely carries the catalog's old value.

**Tests:** `TestDemotionOfAMetadataVoterStartsNoGeneration`. `TestShorterRetentionFromThePreviousReleaseAppliesAfterASecondGeneration` is an expected failure.

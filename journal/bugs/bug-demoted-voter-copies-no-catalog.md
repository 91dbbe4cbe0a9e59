# A once-demoted metadata voter copied no catalog from a peer

**Found by:** a model that had not written the code, testing [the fix for abandoned catalogs](bug-abandoned-catalog-outranks-settings.md), which caused it. No release has it.

**Symptom:** A node that had been demoted under 0.3.0, after a recovery, answered 503 for a new topic while its link to the metadata leader was broken.

**Cause:** Its tombstone made it wait for the next generation, which nothing started, because it already had a new replica.

**Fix:** A node that has a replica of the metadata group requires no generation.

**Cost:** None.

**Test:** `TestDemotionOfAMetadataVoterStartsNoGeneration`, after its restart.

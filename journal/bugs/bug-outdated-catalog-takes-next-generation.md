# An outdated catalog took the next generation, and admitted a revoked user

**Found by:** a model that had not written the code, testing [the fix for abandoned catalogs](bug-abandoned-catalog-outranks-settings.md), which caused it. No release has it.

**Symptom:** A node without a link to the metadata leader had copied a revocation from a peer. When an election started a generation, it acknowledged
that user's appends again for up to 3 s.

**Cause:** The local catalog's version paired the generation of the commit index with the offset of a reader that was still behind, and so outranked the copy.

**Fix:** The generation is at most that of the term at the reader's offset.

**Cost:** None.

**Test:** `TestOutdatedCatalogDoesNotTakeTheNextGeneration`.

# A command that took effect answers 404 or 409

**Found by:** a model that had not written the code, testing the HTTP API.

**Symptom:** `topic create` and `node decommission` failed after 15 s on a node without a link to the metadata leader,
although they had run.

**Cause:** At its deadline the command counted as complete, and the answer was built from a catalog that lacked it.

**Fix:** The node [copies the catalog from a peer](../catalog-uses.md). If that fails too, the outcome is unknown.

**Test:** `TestNodeWithoutALinkToTheLeaderGetsAConfirmedCatalog`,
`TestCommandThatTheLocalCatalogLacksHasAnUnknownOutcome`.

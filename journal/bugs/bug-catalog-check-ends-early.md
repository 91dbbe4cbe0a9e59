# A node behind a slow link could not confirm its catalog

**Found by:** a model that had not written the code, reading it while testing access control.

**Symptom:** From a round trip of 300 ms to the metadata leader, a node answered a backup's request for the catalog with 503. From 600 ms, so did reads of an unknown topic.

**Cause:** After 500 ms a check turns to its topics' groups, and ends when none is unconfirmed. Without topics it ended there, instead of after 2 s.

**Fix:** A check without topics waits for a known metadata leader until its deadline. On real processes both requests then succeeded at up to 800 ms.

**Cost:** While a leader is known but does not answer, such a check takes up to 2 s instead of 500 ms.

**Test:** `TestCatalogIsConfirmedOverASlowLink`.

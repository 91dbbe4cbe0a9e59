# A node answers 404 for an existing topic

**Found by:** the developers, who documented it; a model that had not written the code, reproduced it.

**Symptom:** A cut-off node, or one that had lost packets for 0.7 s, denied a topic that had acknowledged records.

**Cause:** Knowing no metadata leader was taken for proof that the catalog cannot change.

**Fix:** Absence needs a confirmed catalog, in the HTTP API, the admin API and Kafka's Metadata. The first version also
refused descriptions and lists, which operators, Connect and Streams need during an outage. The admin API now marks
those as unconfirmed.

**Cost:** Absence is a retriable error while the metadata group is down.

**Test:** `TestOldCatalogDoesNotCauseNotFound`, `TestUnconfirmedCatalogGivesNoDefiniteAnswer`.

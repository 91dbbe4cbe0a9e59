# A node led groups of topics that it did not know

**Found by** a model that had not written the code, checking client histories.

**Symptom.** A node without a link to the metadata leader was handed groups of new topics, which then took no Kafka append.

**Cause.** A checkpoint creates a replica, but front ends find topics in the catalog, which came only from the metadata leader.

**Fix.** None of its own: such a node now copies the catalog from its other peers.

**Test.** `TestLeaderWithoutALinkToTheMetadataLeaderKnowsItsTopic`, before and after finalization, with and without a restart.

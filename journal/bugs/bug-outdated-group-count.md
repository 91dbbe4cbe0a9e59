# `consume` omits added groups

**Found by:** a model that had not written the code, testing the HTTP API.

**Symptom:** Through a node without a link to the metadata leader, `consume` read 2 of 6 groups and exited with 0.

**Cause:** The HTTP description came from the local catalog. Kafka's Metadata was confirmed by one of the topic's
groups, which knew nothing of the count.

**Fix:** Both are confirmed, and adding groups commits the new count in each previous group, which then confirms no
lower one. Asking only the metadata leader would have stopped readers during its outage.

**Cost:** `topic alter --groups` has an unknown outcome while a previous group has no leader. The description takes a
read round, and fails on a partitioned node without any leader.

**Test:** `TestGroupConfirmsNoOutdatedGroupCount`, `TestUnconfirmedTopicHasNoDescriptionAndNoMinOffset`.

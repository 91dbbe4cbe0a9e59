# A coordinator with an old catalog mixes up a recreated topic

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** A coordinator without a link to the metadata leader served a deleted topic's offset for its successor, and
acknowledged a commit that later read -1.

**Cause:** It mapped names to log groups with its own copy of the catalog.

**Fix:** OffsetCommit, OffsetFetch and OffsetDelete confirm the topics first, through one of their groups or the
metadata leader, so they work while the metadata group is down. An unknown partition needs a confirmed catalog. Anything
unconfirmed gets `COORDINATOR_LOAD_IN_PROGRESS`.

**Cost:** Each such request takes another quorum round and up to 5 ms of batching. A topic without any leader is
[confirmed by the coordinator's group](bug-offline-topic-blocks-offsets.md) while the metadata group is down too.

**Test:** `TestOffsetsNeedAConfirmedTopic`.

**Failed attempt:** The first version asked for an urgent confirmation without topics, which returns at once, so a
commit for an unknown topic never got its definite answer. The comparison with Apache Kafka showed it.

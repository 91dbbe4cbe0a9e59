# Repeating an unconfirmed deletion by ID says that the topic is gone

**Found by:** a model that had not written the code, checking histories of requests.

**Symptom:** DeleteTopics got `UNKNOWN_TOPIC_ID` while the topic still acknowledged appends.

**Cause:** The reserved name did not keep the topic's ID.

**Fix:** It does now, and the ID is resolved in a confirmed catalog.

**Test:** `TestUnconfirmedDeletionIsFoundByTopicID`.

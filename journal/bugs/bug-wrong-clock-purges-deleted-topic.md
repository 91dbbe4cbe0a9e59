# One wrong clock purged a deleted topic, or selected another

**Status:** fixed.

**Found by:** a model that had not written the code, testing the core.

**Symptom:** In a cluster of two, the metadata voter started alone with a fast clock, and purged every deleted topic. With a slow clock, its deletions were purged once the peer returned.
After a deletion that a fast clock had dated, `topic undelete` took that topic instead of a later one of the same name.

**Cause:** The controller's view used the median of the clocks, which is the node's own until a peer answers. Retention checks for that, and the purge did not. Deleted topics were ordered by their dates.

**Fix:** No topic is purged by time until a peer has confirmed the clock. A deletion before that is marked, and its time starts again at the confirmation. A deletion is dated after the earlier ones of its name.
The mark is a JSON member whose absence means the earlier behaviour, so it needs no cluster version.

**Rejected:** Ordering one name by its group IDs: an undeleted topic can be deleted again after its successor.

**Cost:** Such a topic stays longer, by the time that the node was alone. After a fast clock, later deletions of the name show its date, but are purged on time.

**Tests:** `TestUnconfirmedClockPurgesNoTopicEarly`, `TestUndeletionTakesTheLastTopicAfterAFastClock`.

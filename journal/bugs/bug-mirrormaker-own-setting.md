# MirrorMaker cannot copy a topic with `compaction.retain.bytes`

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** Apache Kafka refused to create the copy, because it does not know the setting.

**Cause:** MirrorMaker copies every override that is not read-only.

**Fix:** DescribeConfigs marks the setting as read-only for MirrorMaker's source client, which it recognizes by the
client ID. Marking it for all clients would stop tools from editing it.

**Cost:** A copy between two pacelog clusters gets the default for this setting.

**Test:** `TestOwnSettingIsReadOnlyForMirrorMaker`.

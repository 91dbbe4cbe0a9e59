# AlterConfigs drops the implied compact policy

**Found by:** a model that had not written the code, reading it.

**Symptom:** Sending the settings of a topic's creation again changed its policy to `delete`.

**Cause:** `compaction.retain.bytes` implied `compact` only at the creation.

**Fix:** It does so for every whole configuration of a compacted topic. The first version omitted that condition, and a
model that tested it lost records of a `delete` topic.

**Test:** `TestReplacedConfigKeepsTheImpliedPolicy`, `TestReplacedConfigStartsNoCompaction`.

# A failover refuses commands that nothing has superseded (partly open)

**Found by:** a model that had not written the code, testing the order of delayed commands.

**Symptom:** Commands that wait through a change of the metadata leader get 503, and change nothing. A retry succeeds.

**Cause:** The new leader knew that the catalog had advanced, but not which entities the commands named.

**Fix:** Every node remembers what the last 1,024 records of the metadata log were about. A new leader refuses a delayed command only
if its node had missed a record of the same topic, or records that are compacted or evicted. Users, nodes and settings count by
kind, because a command on several leaves records only for those that it changes.

**Wrong guess:** That the catalog needs a stored version per entity. The keys of the records suffice.

**Open:** A command without an effect leaves a record that names no entity, so it still supersedes all others. Naming one needs a new
format: as a key it would never be compacted.

**Test:** `TestUnrelatedCommandSupersedesNothingAcrossALeaderChange`, `TestRevertedChangeSupersedesAcrossALeaderChange`,
`TestRecentCommandsExcludeAnEntityOnlyByCompleteRecords`. `TestUnrelatedCommandWithoutEffectSupersedesNothingAcrossALeaderChange` is an expected failure.

# `consume --key --follow` reported deletions that it had not missed

**Found by:** a model that had not written the code, testing clients.

**Symptom:** After the topic gained a group, the command warned of deleted offsets and exited with 1, although it had
printed every record of the key.

**Cause:** The key now mapped to an old group, which was taken for a new one whose log starts at offset 0.

**Rejected:** Starting old groups at their log start would hide real deletions while the output is blocked.

**Fix:** The command samples the log ends of the groups that the key does not map to, and confirms the mapping
afterwards. Deleted offsets below such a sample are not counted.

**Cost and limits:** Up to 18 small requests a second. If the log start passes a group's last sample, or there is none
yet, the warning includes offsets that could not have had the key.

**Test:** `TestFollowedKeyCountsOnlyDeletionsAfterItMappedToTheGroup`.
